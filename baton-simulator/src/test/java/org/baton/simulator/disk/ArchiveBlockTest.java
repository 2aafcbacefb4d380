package org.baton.simulator.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.disk.ArchiveFixture.getPosition;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveReader;
import org.baton.core.storage.segment.ArchiveWriter;
import org.baton.core.storage.segment.EntryBlock;
import org.baton.spi.service.BlockId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One block has a run in each of six slots. */
class ArchiveBlockTest {
  private static final int SLOT_COUNT = 6;
  private static final String CONTENT = "the bytes of the block";

  private final SimulatedDisk disk = new SimulatedDisk();
  private final Archive archive = new Archive(disk, "g1");

  @ParameterizedTest
  @CsvSource({"10000, 1", "200, 2", "1, 6"})
  void eachSegmentStoresTheBlockOnce(int segmentBytes, int segmentCount) throws IOException {
    var block = new EntryBlock(new BlockId(1, 1), SLOT_COUNT, 1, () -> ISO_8859_1.encode(CONTENT));
    try (ArchiveWriter writer = archive.createWriter(getPosition(0), segmentBytes)) {
      for (int slot = 1; slot <= SLOT_COUNT; slot++) {
        writer.append(getPosition(slot), List.of(block), ByteBuffer.allocate(1));
      }
    }

    assertThat(disk.listFiles()).hasSize(segmentCount).map(this::countCopies).containsOnly(1L);
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      try (ArchiveReader reader = archive.readAfterSlot(slot)) {
        assertThat(reader.readNext().blocks()).containsExactly(ISO_8859_1.encode(CONTENT));
      }
    }
  }

  private long countCopies(String fileName) {
    String content = new String(disk.getContent(fileName), ISO_8859_1);
    return Pattern.compile(CONTENT).matcher(content).results().count();
  }
}
