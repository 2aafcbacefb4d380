package org.baton.core.member.restart;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.GroupState;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.record.SnapshotHeader;
import org.baton.core.storage.segment.ArchiveReader;
import org.baton.core.storage.segment.InspectionObserver;
import org.baton.spi.codec.MalformedMessageException;

/**
 * The jars that a restart needs if the last state of its history is that of {@code slotIndex}.
 *
 * @param activeHashes those of {@code hashes} whose loss rolls a module back
 */
record RequiredJars(long slotIndex, List<String> hashes, List<String> activeHashes) {
  static final RequiredJars UNKNOWN = new RequiredJars(-1, List.of(), List.of());

  /** Follows the states of one archive during its inspection. */
  static final class Tracker implements InspectionObserver {
    private RequiredJars latest = UNKNOWN;

    RequiredJars getLatest() {
      return latest;
    }

    @Override
    public void onSnapshot(ArchivePosition position, InputStream input) throws IOException {
      try {
        recordState(position, SnapshotHeader.readFrom(input).state());
      } catch (MalformedMessageException e) {
        throw new IOException("its header has an unknown format", e);
      }
    }

    @Override
    public void onEntry(ArchiveReader.Entry entry) throws IOException {
      ArchivedSlot.decodeState(entry).ifPresent(state -> recordState(entry.position(), state));
    }

    /** A restart aborts the pending swap, and so does not need its jars. */
    private void recordState(ArchivePosition position, GroupState state) {
      latest =
          new RequiredJars(
              position.slotIndex(),
              List.copyOf(state.deployment().getAcceptedJarHashes()),
              List.copyOf(state.deployment().getActiveJarHashes()));
    }
  }
}
