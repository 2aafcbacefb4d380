package org.baton.simulator.mutation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.baton.api.Peer;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.Slot;
import org.baton.spi.codec.Codec;

/**
 * The first slots of an epoch of a simulated group. It is stored, so it only gains components.
 *
 * @param node a node that has executed all of {@code slots}
 * @param start the encoding of an {@link EpochStart}, as {@code slots} are those of {@link Slot}
 */
@SuppressWarnings("ArrayRecordComponent")
record RecordedEpoch(Peer node, byte[] start, List<byte[]> slots, List<RecordedBlock> blocks) {
  /**
   * A block without its messages.
   *
   * @param namedBytes the whole block if it has a named run, whose execution reads more; else empty
   */
  record RecordedBlock(long writerId, long sequence, List<RecordedRun> runs, byte[] namedBytes) {}

  record RecordedRun(long senderId, long firstSequence, int messageCount) {}

  private record Content(List<RecordedEpoch> epochs) {}

  private static final Codec<Content> CODEC = Codec.of(Content.class);

  static void writeAll(List<RecordedEpoch> epochs, Path file) throws IOException {
    try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(CODEC.encode(new Content(epochs)));
    }
  }

  static List<RecordedEpoch> readAll(Path file) throws IOException {
    try (var input = new GZIPInputStream(Files.newInputStream(file))) {
      return CODEC.decode(input.readAllBytes()).epochs();
    }
  }
}
