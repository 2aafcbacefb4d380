package org.baton.core.storage.segment;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.baton.core.state.ArchivePosition;
import org.jspecify.annotations.Nullable;

/** Verifies everything that a restart would read from one archive. */
final class ArchiveInspection {
  private final Archive archive;

  private final List<String> warnings = new ArrayList<>();
  private ArchivePosition end = ArchivePosition.ORIGIN;
  private ArchivePosition syncedEnd = ArchivePosition.ORIGIN;
  private @Nullable String damage;

  ArchiveInspection(Archive archive) {
    this.archive = archive;
  }

  ArchiveState inspectFiles() throws IOException {
    List<ArchivePosition> snapshots = archive.listSnapshots();
    Optional<ArchivePosition> snapshot = findIntactSnapshot(snapshots);
    String snapshotErrors = String.join("; ", warnings);
    Optional<ArchivePosition> start =
        snapshot.isPresent() ? snapshot : archive.listSegments().stream().findFirst();
    if (start.isPresent()) {
      verifyEntries(start.get());
    }
    if (damage == null && !snapshots.isEmpty() && snapshots.getLast().isAfter(end)) {
      damage = snapshotErrors;
    }
    return new ArchiveState(
        snapshot,
        start.orElse(end),
        end,
        Optional.ofNullable(damage),
        List.copyOf(warnings),
        syncedEnd);
  }

  private Optional<ArchivePosition> findIntactSnapshot(List<ArchivePosition> snapshots)
      throws ClosedChannelException {
    for (ArchivePosition position : snapshots.reversed()) {
      try (InputStream input = archive.openSnapshot(position)) {

        input.transferTo(OutputStream.nullOutputStream());
        return Optional.of(position);
      } catch (IOException e) {
        warnings.add("the snapshot at " + position + " is unusable: " + describeDamage(e));
      }
    }
    return Optional.empty();
  }

  /** A snapshot can be ahead of the synced entries, and is then the end. */
  private void verifyEntries(ArchivePosition start) throws ClosedChannelException {
    end = start;
    syncedEnd = start;
    try (ArchiveReader reader = archive.readAfterSlot(start.slotIndex())) {
      readEntries(reader);
      long tornBytes = reader.countTornBytes();
      if (tornBytes > 0) {
        warnings.add(
            "archive %s ends with %d bytes of an incomplete write after %s, which are ignored"
                .formatted(archive.getName(), tornBytes, reader.getPosition()));
      }
    } catch (IOException e) {
      damage = describeDamage(e);
    }
  }

  private void readEntries(ArchiveReader reader) throws IOException {
    try {
      for (var entry = reader.readNext(); entry != null; entry = reader.readNext()) {

        end = entry.position();
      }
    } finally {
      if (reader.getSyncedPosition().isAfter(syncedEnd)) {
        syncedEnd = reader.getSyncedPosition();
      }
    }
  }

  /** Rethrows {@code failure} if the member has closed its disk, which is not damage. */
  private static String describeDamage(IOException failure) throws ClosedChannelException {
    if (failure instanceof ClosedChannelException closed) {
      throw closed;
    }
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }
}
