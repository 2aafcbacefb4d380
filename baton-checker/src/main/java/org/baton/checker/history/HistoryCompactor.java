package org.baton.checker.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * Shrinks a finished history without loss. At high latencies the recorder writes each interval many
 * times. This merges those records, and drops the unused end of each segment.
 */
public final class HistoryCompactor {
  private HistoryCompactor() {}

  /** Replaces {@code file} atomically. No process may be writing to it. */
  public static void compactFile(Path file) throws IOException {
    List<ByteBuffer> original = FileHistorySink.readSegments(file);
    List<ByteBuffer> merged = new ArrayList<>();
    HistorySink memory =
        byteCount -> {
          merged.add(ByteBuffer.allocate(byteCount));
          return merged.getLast();
        };
    mergeHistograms(original, new RecordStream(memory, RecordStream.Type.HISTOGRAMS));
    mergeOutliers(original, new RecordStream(memory, RecordStream.Type.OUTLIERS));

    Path compacted = file.resolveSibling(file.getFileName() + ".compacted");
    var output = new FileHistorySink(compacted);
    for (RecordStream.Type type : RecordStream.Type.values()) {
      for (ByteBuffer segment :
          type == RecordStream.Type.HISTOGRAMS || type == RecordStream.Type.OUTLIERS
              ? merged
              : original) {
        copyRecords(segment, type, output);
      }
    }
    Files.move(compacted, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static void mergeHistograms(List<ByteBuffer> segments, RecordStream output) {
    Map<Long, Histogram> sums = new TreeMap<>();
    Map<Long, Long> maxima = new HashMap<>();
    new LatencyLog(segments, List.of())
        .forEachHistogram(
            (startNanos, maxNanos, histogram) -> {
              long interval = startNanos / LatencyLog.INTERVAL_NANOS;
              sums.computeIfAbsent(interval, _ -> LatencyLog.createHistogram())
                  .add(histogram.get());
              maxima.merge(interval, maxNanos, Math::max);
            });
    sums.forEach(
        (interval, sum) ->
            LatencyRecorder.writeHistogram(
                output,
                interval,
                maxima.getOrDefault(interval, 0L),
                sum,
                ByteBuffer.allocate(sum.getNeededByteBufferCapacity())));
  }

  private static void mergeOutliers(List<ByteBuffer> segments, RecordStream output) {
    Map<Long, int[]> maximaByInterval = new TreeMap<>();
    RecordStream.forEachRecord(
        segments,
        RecordStream.Type.OUTLIERS,
        (segment, offset, length) -> {
          int senderCount = (length - Long.BYTES) / Integer.BYTES;
          int[] previous = maximaByInterval.getOrDefault(segment.getLong(offset), new int[0]);
          int[] maxima = Arrays.copyOf(previous, Math.max(previous.length, senderCount));
          for (int sender = 0; sender < senderCount; sender++) {
            maxima[sender] =
                Math.max(
                    maxima[sender], segment.getInt(offset + Long.BYTES + sender * Integer.BYTES));
          }
          maximaByInterval.put(segment.getLong(offset), maxima);
        });
    maximaByInterval.forEach(
        (interval, maxima) -> LatencyRecorder.writeSenderMaxima(output, interval, maxima));
  }

  private static void copyRecords(ByteBuffer segment, RecordStream.Type type, HistorySink output) {
    var ends = new IntSummaryStatistics();
    RecordStream.forEachRecord(
        List.of(segment), type, (_, offset, length) -> ends.accept(offset + length));
    if (ends.getCount() > 0) {
      output.allocateSegment(ends.getMax()).put(0, segment, 0, ends.getMax());
    }
  }
}
