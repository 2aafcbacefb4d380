package org.baton.runtime;

import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * Passes Netty's own lines through {@link PlainTextLogger}, because Netty logs on the protocol
 * thread. The setting applies to all users of Netty, so Baton makes it only in the daemon, and for
 * its private copy.
 */
public final class NettyLogging extends Handler {
  private static final Logger LOGGER = PlainTextLogger.getLogger(NettyLogging.class);

  /** The JDK forgets the handlers of a logger that nobody references. */
  private static final java.util.logging.Logger NETTY_ROOT =
      java.util.logging.Logger.getLogger("io.netty");

  private NettyLogging() {}

  /** Configures the copy in baton-embedded, which the options in bin/jvm.options do not reach. */
  public static synchronized void configurePrivateNetty() {
    String prefix = NETTY_ROOT.getName();
    if (prefix.startsWith("org.baton.") && NETTY_ROOT.getUseParentHandlers()) {
      System.getProperties().putIfAbsent(prefix + ".leakDetection.level", "disabled");
      System.getProperties().putIfAbsent(prefix + ".machineId", "02:00:00:00:00:00");
      installHandler();
    }
  }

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
    Object[] arguments = {line.getLoggerName(), line.getMessage(), line.getThrown()};
    switch (line.getLevel().getName()) { // SLF4J 1.7 has no method that takes a level.
      case "SEVERE" -> LOGGER.error("{}: {}", arguments);
      case "WARNING" -> LOGGER.warn("{}: {}", arguments);
      case "INFO" -> LOGGER.info("{}: {}", arguments);
      default -> LOGGER.debug("{}: {}", arguments);
    }
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}
