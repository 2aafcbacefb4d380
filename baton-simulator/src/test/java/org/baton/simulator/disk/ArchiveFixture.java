package org.baton.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveReader;
import org.baton.core.storage.segment.ArchiveState;
import org.baton.core.storage.segment.ArchiveWriter;
import org.baton.core.storage.segment.AtomicOutputStream;
import org.baton.core.storage.segment.EntryBlock;
import org.baton.spi.service.BlockId;

/** An archive on a simulated disk, whose entries and snapshots are functions of their slot. */
final class ArchiveFixture {
  static final int SEGMENT_BYTES = 600;

  final SimulatedDisk disk;
  final Archive archive;

  ArchiveFixture(SimulatedDisk disk) {
    this.disk = disk;
    archive = new Archive(disk, "g1");
  }

  /** Every second slot has three messages. */
  static ArchivePosition getPosition(long slot) {
    return new ArchivePosition(slot, slot / 2 * 3);
  }

  static byte[] createContent(long seed) {
    var random = new Random(seed);
    byte[] content = new byte[random.nextInt(200)];
    random.nextBytes(content);
    return content;
  }

  /** Creates the writer and the first snapshot. */
  ArchiveWriter startArchive() throws IOException {
    ArchiveWriter writer = archive.createWriter(getPosition(0), SEGMENT_BYTES);
    writeSnapshot(0);
    return writer;
  }

  /** Writes the slots up to {@code lastSlot}, and syncs every third slot and the last. */
  void writeArchive(int lastSlot) throws IOException {
    try (ArchiveWriter writer = startArchive()) {
      for (int slot = 1; slot <= lastSlot; slot++) {
        appendSlot(writer, slot);
        if (slot % 3 == 0 || slot == lastSlot) {
          writer.sync();
        }
      }
    }
  }

  static void appendSlot(ArchiveWriter writer, long slot) throws IOException {
    var block = new EntryBlock(new BlockId(1, slot / 3), 3, 1, () -> createBlock(slot));
    writer.append(getPosition(slot), List.of(block), ByteBuffer.wrap(createContent(slot)));
  }

  static void fillSpare(ArchiveWriter writer) throws IOException {
    while (writer.getSpare().needsZeros()) {
      writer.getSpare().addZeros();
    }
  }

  /** Three consecutive slots share one block. */
  private static ByteBuffer createBlock(long slot) {
    return ByteBuffer.allocate(Long.BYTES).putLong(0, ~(slot / 3));
  }

  void writeSnapshot(long slot) throws IOException {
    try (AtomicOutputStream output = archive.createSnapshot(getPosition(slot))) {
      output.write(createContent(~slot));
      output.commit();
    }
  }

  /** Inspects the archive, and checks that it restores exactly what the inspection reports. */
  ArchiveState recoverArchive() throws IOException {
    ArchiveState state = archive.inspect();
    if (state.snapshot().isPresent()) {
      long snapshotSlot = state.snapshot().get().slotIndex();
      try (InputStream input = archive.openSnapshot(state.snapshot().get())) {
        assertThat(input.readAllBytes()).isEqualTo(createContent(~snapshotSlot));
      }
      if (state.end().slotIndex() > snapshotSlot) {
        assertEntries(snapshotSlot, state.end().slotIndex());
      }
    }
    return state;
  }

  private void assertEntries(long startSlot, long endSlot) throws IOException {
    try (ArchiveReader reader = archive.readAfterSlot(startSlot)) {
      for (long slot = startSlot + 1; slot <= endSlot; slot++) {
        assertThat(reader.readNext()).isEqualTo(createEntry(slot));
      }
    }
  }

  static ArchiveReader.Entry createEntry(long slot) {
    return new ArchiveReader.Entry(
        getPosition(slot - 1),
        getPosition(slot),
        5,
        List.of(createBlock(slot)),
        ByteBuffer.wrap(createContent(slot)));
  }
}
