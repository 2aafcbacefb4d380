package org.baton.cli.daemon;

import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;
import org.slf4j.event.Level;

/**
 * Passes Netty's own lines through {@link PlainTextLogger}, because Netty logs on the protocol
 * thread. The setting is JVM-wide, so only the daemon makes it.
 */
public final class NettyLogging extends Handler {
  private static final Logger LOGGER = PlainTextLogger.getLogger(NettyLogging.class);

  /** The JDK forgets the handlers of a logger that nobody references. */
  private static final java.util.logging.Logger NETTY_ROOT =
      java.util.logging.Logger.getLogger("io.netty");

  private NettyLogging() {}

  /** Call it before the first use of Netty, whose classes keep their loggers. */
  public static void installHandler() {
    NETTY_ROOT.setUseParentHandlers(false);
    NETTY_ROOT.addHandler(new NettyLogging());
    if (LOGGER.isDebugEnabled()) {
      NETTY_ROOT.setLevel(java.util.logging.Level.FINE);
    }
    InternalLoggerFactory.setDefaultFactory(JdkLoggerFactory.INSTANCE);
  }

  @Override
  public void publish(LogRecord line) {
    Level level =
        switch (line.getLevel().getName()) {
          case "SEVERE" -> Level.ERROR;
          case "WARNING" -> Level.WARN;
          case "INFO" -> Level.INFO;
          default -> Level.DEBUG;
        };
    LOGGER
        .atLevel(level)
        .setCause(line.getThrown())
        .log("{}: {}", line.getLoggerName(), line.getMessage());
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}
