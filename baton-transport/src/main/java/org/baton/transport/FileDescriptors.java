package org.baton.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/** Reports that the process is short of file descriptors, and how to raise its limit. */
final class FileDescriptors {
  private static final Logger LOGGER = PlainTextLogger.getLogger(FileDescriptors.class);

  /** Enough for the libraries, the data directory and a group of a few members. */
  private static final int MIN_AVAILABLE_COUNT = 64;

  private static final String ADVICE =
      "a member needs %d available descriptors, and up to 4 more for each other member; raise the limit with 'ulimit -n' or systemd's LimitNOFILE"
          .formatted(MIN_AVAILABLE_COUNT);

  private FileDescriptors() {}

  /** Throws {@link UncheckedIOException} if too few are left to start a member. */
  static void checkAvailable() {
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
      long limit = system.getMaxFileDescriptorCount();
      long openCount = system.getOpenFileDescriptorCount();
      if (limit >= 0 && limit - openCount < MIN_AVAILABLE_COUNT) {
        String message =
            "the process has %d open file descriptors and a limit of %d: %s"
                .formatted(openCount, limit, ADVICE);
        throw new UncheckedIOException(message, new IOException(message));
      }
    }
  }

  /** Warns if {@code failure} is EMFILE or ENFILE, which Netty and the JDK name only in text. */
  static void warnIfExhausted(Throwable failure) {
    String cause = TlsContexts.describeFailure(failure);
    if (cause.contains("Too many open files")) {
      LOGGER.warn("Cannot open a connection: {}; {}", cause, ADVICE);
    }
  }
}
