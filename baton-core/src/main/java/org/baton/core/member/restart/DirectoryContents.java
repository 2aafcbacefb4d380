package org.baton.core.member.restart;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.baton.core.member.archive.RecordMarker;
import org.baton.core.member.restart.Inventory.Extent;
import org.baton.core.platform.Disk;
import org.baton.core.platform.Release;
import org.baton.core.state.GroupState;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.record.FoundingAuthorization;
import org.baton.core.storage.record.MemberRecord;
import org.baton.core.storage.segment.CorruptFileException;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.codec.MalformedMessageException;
import org.slf4j.Logger;

/**
 * What a member finds in its data directory when it starts.
 *
 * @param used a member of some group has used the directory, even if nothing in it is intact
 * @param unusedForcedRestart see {@link ForcedProgress#UNUSED}
 * @param readFailed see {@link RestartStatus#readFailed}
 * @param markedVersion see {@link RecordMarker}
 * @param isFoundingAuthorized this start has consumed a {@link FoundingAuthorization}
 */
record DirectoryContents(
    boolean used,
    Optional<MemberRecord> record,
    Inventory inventory,
    Optional<MemberRecord.ForcedRestart> unusedForcedRestart,
    boolean readFailed,
    Optional<ViewRecord.Version> markedVersion,
    boolean isFoundingAuthorized) {
  private static final Logger LOG = PlainTextLogger.getLogger(DirectoryContents.class);

  private DirectoryContents(
      boolean used,
      Optional<MemberRecord> record,
      Inventory inventory,
      Optional<MemberRecord.ForcedRestart> unusedForcedRestart,
      boolean readFailed) {
    this(used, record, inventory, unusedForcedRestart, readFailed, Optional.empty(), false);
  }

  private DirectoryContents(
      DataDirectory directory, Optional<MemberRecord> record, Inventory inventory) {
    this(true, record, inventory, Optional.empty(), directory.hasReadFailed());
  }

  /** Verifies the files, and blocks. The message of an exception tells an operator what to do. */
  static DirectoryContents read(DataDirectory directory, LocalMember local) throws IOException {
    Disk disk = local.platform().getDisk().orElseThrow();
    Inventory inventory = directory.inspectFiles();
    Optional<MemberRecord> record;
    Optional<ViewRecord.Version> markedVersion;
    try {
      record = MemberRecord.read(disk);
      markedVersion =
          record.isEmpty()
              ? Optional.empty()
              : RecordMarker.read(disk, record.get().view().groupId());
    } catch (CorruptFileException e) {
      if (e.hasUnknownVersion()) {
        throw e;
      }
      LOG.warn("data directory {}: {}", disk, e.getMessage());
      return recoverRecord(directory, inventory, local);
    } catch (IOException e) {
      if (e.getCause() instanceof MalformedMessageException) {
        throw e;
      }
      directory.recordReadFailure(e);
      return recoverRecord(directory, inventory, local);
    }
    if (record.isPresent()) {
      checkGroup(record.get(), local);
      if (!directory.hasReadFailed()) {
        directory.deleteTemporaryFiles();
      }
      return revertIfInterrupted(
              directory, inventory, upgradeRecord(directory, inventory, record.get()))
          .withMarkedVersion(markedVersion);
    }
    if (directory.hasReadFailed()
        || directory.hasHistory()
        || inventory.extents().stream().anyMatch(it -> it.damaged() || it.end().lastIndex() > 0)) {
      LOG.warn("data directory {}: the view record is missing", disk);
      return recoverRecord(directory, inventory, local);
    }
    // An interrupted founding leaves an archive that belongs to no group.
    directory.deleteArchives(inventory.extents());
    return new DirectoryContents(
        false,
        Optional.empty(),
        Inventory.EMPTY,
        Optional.empty(),
        false,
        Optional.empty(),
        FoundingAuthorization.consume(disk));
  }

  private DirectoryContents withMarkedVersion(Optional<ViewRecord.Version> version) {
    return new DirectoryContents(
        used, record, inventory, unusedForcedRestart, readFailed, version, false);
  }

  /**
   * See {@link MemberRecord#inferSecondCopy}. Only a snapshot has the number of archive members.
   */
  private static MemberRecord upgradeRecord(
      DataDirectory directory, Inventory inventory, MemberRecord record) throws IOException {
    Optional<Extent> snapshot =
        inventory.findLastSnapshot().filter(_ -> !record.view().soleVoters().needsSecondCopy());
    return snapshot.isEmpty()
        ? record
        : record.inferSecondCopy(directory.readState(snapshot.get()));
  }

  private static void checkGroup(MemberRecord record, LocalMember local) throws IOException {
    String group = local.config().group();
    if (!record.group().equals(group)) {
      throw new IOException(
          "it belongs to the group '" + record.group() + "', not '" + group + "'");
    }
    checkLevel(record.level(), local);
    if (record.hasState() != local.hasState()) {
      throw new IOException(LocalMember.describeStateMismatch(record.hasState()));
    }
  }

  /** A level that is too low may be out of date, because the member was down. */
  private static void checkLevel(int level, LocalMember local) throws IOException {
    Release release = local.platform().getRelease();
    if (level > release.maxLevel()) {
      throw new IOException(release.findConflict(level).orElseThrow());
    }
  }

  /** The last archive names the group and its members, but not this directory's identities. */
  private static DirectoryContents recoverRecord(
      DataDirectory directory, Inventory inventory, LocalMember local) throws IOException {
    Optional<Extent> snapshot = inventory.findLastSnapshot();
    if (snapshot.isEmpty()) {
      return new DirectoryContents(directory, Optional.empty(), inventory);
    }
    if (!local.hasState() && directory.hasApplicationBytes(snapshot.get())) {
      throw new IOException(LocalMember.describeStateMismatch(true));
    }
    GroupState state = directory.readLastState(snapshot.get());
    checkLevel(state.getLevel(), local);
    ViewRecord view = state.durability().orElseThrow().record();
    return new DirectoryContents(
        directory,
        Optional.of(MemberRecord.create(local, view).raiseLevel(state.getLevel())),
        inventory);
  }

  /** See {@link MemberRecord.ForcedRestart}. A crash in this method changes no later result. */
  private static DirectoryContents revertIfInterrupted(
      DataDirectory directory, Inventory inventory, MemberRecord record) throws IOException {
    MemberRecord.ForcedRestart forced = record.forcedRestart().orElse(null);
    if (forced == null) {
      return new DirectoryContents(directory, Optional.of(record), inventory);
    }
    if (directory.hasReadFailed()) {
      throw new IOException(
          "an I/O error hides whether its forced restart as generation "
              + forced.generation()
              + " took effect");
    }
    ForcedProgress progress = ForcedProgress.read(forced, directory, inventory);
    if (progress != ForcedProgress.INTERRUPTED) {
      return new DirectoryContents(
          true,
          Optional.of(record),
          inventory,
          Optional.of(forced).filter(_ -> progress == ForcedProgress.UNUSED),
          false);
    }
    LOG.warn(
        "the forced restart as generation {} was interrupted, and is reverted",
        forced.generation());
    try {
      directory.deleteGeneration(forced.generation(), inventory);
    } catch (IOException e) {
      throw new UndeletedGenerationException(forced.generation(), inventory, e);
    }
    List<Extent> remaining =
        inventory.extents().stream()
            .filter(it -> it.generation().number() != forced.generation())
            .toList();
    return new DirectoryContents(
        directory,
        Optional.of(record.revertForcedRestart()),
        new Inventory(
            remaining,
            inventory.endMarks().stream()
                .filter(it -> it.generation().number() != forced.generation())
                .toList()));
  }
}
