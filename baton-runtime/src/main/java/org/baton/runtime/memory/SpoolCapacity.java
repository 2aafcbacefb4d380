package org.baton.runtime.memory;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of a directory's file system that a node's spool may take. Thread-safe. */
final class SpoolCapacity {
  private final Path directory;
  private @Nullable Long maxBytes;

  SpoolCapacity(Path directory) {
    this.directory = directory;
  }

  /** Leaves three quarters free, because a data directory may be on the same file system. */
  synchronized long readBytes(long usedBytes) throws IOException {
    if (maxBytes == null) {
      // The kernel cannot reclaim the pages of such files, and kills a process instead.
      boolean isInMemory = Set.of("tmpfs", "ramfs").contains(Files.getFileStore(directory).type());
      var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
      maxBytes = isInMemory ? system.getTotalMemorySize() / 8 : Long.MAX_VALUE;
    }
    return Math.min((directory.toFile().getUsableSpace() + usedBytes) / 4, maxBytes);
  }
}
