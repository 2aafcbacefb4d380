package org.baton.scenario.member;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.baton.scenario.control.Command;
import org.baton.scenario.report.RunRecord;

/** Measures what this process holds after a full collection. Requires Linux. */
final class ResourceSampler {
  private static final Path PROCESS = Path.of("/proc/self");

  private ResourceSampler() {}

  /**
   * Native memory is the resident anonymous memory outside the heap, so it includes what JNI
   * libraries allocate. That requires a heap that was touched in full at startup.
   */
  static RunRecord.ResourceSample takeSample(Command.Configure settings, int swapCount)
      throws IOException {
    // The first call loads the management classes, which must be part of the first sample too.
    trimNativeHeap();
    System.gc();
    MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
    long liveHeapBytes = 0;
    long metaspaceBytes = 0;
    for (var pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getName().equals("Metaspace")) {
        metaspaceBytes = pool.getUsage().getUsed();
      } else if (pool.getCollectionUsage() != null) {
        liveHeapBytes += pool.getCollectionUsage().getUsed();
      }
    }
    trimNativeHeap();
    return new RunRecord.ResourceSample(
        System.nanoTime() + settings.clockOffsetNanos(),
        settings.memberIndex(),
        swapCount,
        liveHeapBytes,
        1024 * readStatusField("RssAnon") - heap.getCommitted(),
        metaspaceBytes,
        (int) readStatusField("Threads"),
        countFileDescriptors());
  }

  /** Returns memory that was freed to the kernel. */
  private static void trimNativeHeap() throws IOException {
    try {
      var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      ManagementFactory.getPlatformMBeanServer()
          .invoke(commands, "systemTrimNativeHeap", null, null);
    } catch (JMException e) {
      throw new IOException("the diagnostic command System.trim_native_heap failed", e);
    }
  }

  private static long readStatusField(String name) throws IOException {
    return Files.readAllLines(PROCESS.resolve("status")).stream()
        .filter(line -> line.startsWith(name + ":"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .findFirst()
        .orElseThrow();
  }

  private static int countFileDescriptors() throws IOException {
    try (Stream<Path> descriptors = Files.list(PROCESS.resolve("fd"))) {
      return (int) descriptors.count();
    }
  }
}
