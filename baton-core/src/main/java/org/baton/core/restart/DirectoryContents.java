package org.baton.core.restart;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.baton.api.SwapRecord;
import org.baton.core.archive.MemberRecord;
import org.baton.core.archive.SnapshotHeader;
import org.baton.core.archive.storage.CorruptFileException;
import org.baton.core.platform.Disk;
import org.baton.core.restart.Inventory.Extent;
import org.baton.core.state.ViewRecord;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * What a member finds in its data directory when it starts.
 *
 * @param used a member of some group has used the directory, even if nothing in it is intact
 */
record DirectoryContents(boolean used, Optional<MemberRecord> record, Inventory inventory) {
  private static final Logger LOG = PlainTextLogger.getLogger(DirectoryContents.class);

  /** Verifies the files, and blocks. The message of an exception tells an operator what to do. */
  static DirectoryContents read(Disk disk, LocalMember local) throws IOException {
    // A process that crashed may have left a record that is visible, but not durable.
    disk.syncDirectory();
    DataDirectory directory = new DataDirectory(disk);
    Inventory inventory = directory.inspectFiles();
    Optional<MemberRecord> record;
    try {
      record = MemberRecord.read(disk);
    } catch (CorruptFileException e) {
      if (e.hasUnknownVersion() && inventory.extents().stream().allMatch(Extent::damaged)) {
        throw e;
      }
      LOG.warn("data directory {}: {}", disk, e.getMessage());
      return recoverRecord(directory, inventory, local);
    }
    if (record.isPresent()) {
      checkGroup(record.get(), local);
      return revertUnusedForcedRestart(directory, inventory, record.get());
    }
    if (inventory.extents().stream().anyMatch(it -> it.damaged() || it.end().lastIndex() > 0)) {
      LOG.warn("data directory {}: the view record is missing", disk);
      return recoverRecord(directory, inventory, local);
    }
    // An interrupted founding leaves an archive that belongs to no group.
    for (Extent extent : inventory.extents()) {
      directory.deleteArchive(extent);
    }
    return new DirectoryContents(false, Optional.empty(), Inventory.EMPTY);
  }

  private static void checkGroup(MemberRecord record, LocalMember local) throws IOException {
    String group = local.config().group();
    if (!record.group().equals(group)) {
      throw new IOException(
          "it belongs to the group '" + record.group() + "', not '" + group + "'");
    }
    if (record.hasState() != local.hasState()) {
      throw new IOException(LocalMember.describeStateMismatch(record.hasState()));
    }
  }

  /** The last snapshot names the group and its members, but not this directory's identities. */
  private static DirectoryContents recoverRecord(
      DataDirectory directory, Inventory inventory, LocalMember local) throws IOException {
    Optional<Extent> snapshot =
        inventory.extents().reversed().stream().filter(Extent::hasSnapshot).findFirst();
    if (snapshot.isEmpty()) {
      return new DirectoryContents(true, Optional.empty(), inventory);
    }
    try (InputStream input = directory.openSnapshot(snapshot.get())) {
      ViewRecord view = SnapshotHeader.readFrom(input).state().durability().orElseThrow().record();
      return new DirectoryContents(true, Optional.of(MemberRecord.create(local, view)), inventory);
    }
  }

  /** See {@link MemberRecord.ForcedRestart}. A crash in this method changes no later result. */
  private static DirectoryContents revertUnusedForcedRestart(
      DataDirectory directory, Inventory inventory, MemberRecord record) throws IOException {
    MemberRecord.ForcedRestart forced = record.forcedRestart().orElse(null);
    if (forced == null || isUsed(forced, directory, inventory)) {
      return new DirectoryContents(true, Optional.of(record), inventory);
    }
    LOG.warn(
        "the forced generation {} had no message, swap or second member, and is reverted",
        forced.generation());
    List<Extent> remaining = new ArrayList<>(inventory.extents());
    for (Extent extent : inventory.listExtents(forced.generation())) {
      directory.deleteArchive(extent);
      remaining.remove(extent);
    }
    return new DirectoryContents(
        true,
        Optional.of(record.revertForcedRestart()),
        new Inventory(remaining, inventory.jarHashes()));
  }

  private static boolean isUsed(
      MemberRecord.ForcedRestart forced, DataDirectory directory, Inventory inventory)
      throws IOException {
    List<SwapRecord> swaps = new ArrayList<>();
    for (Extent extent : inventory.listExtents(forced.generation())) {
      if (extent.damaged() || extent.end().lastIndex() > forced.recoveredIndex()) {
        return true;
      }
      directory.readEntries(extent, extent.start(), (slot, _) -> swaps.addAll(slot.listSwaps()));
    }
    return !swaps.isEmpty();
  }
}
