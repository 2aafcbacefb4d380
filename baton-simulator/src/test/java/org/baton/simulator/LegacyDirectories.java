package org.baton.simulator;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.DurableView;
import org.baton.core.state.Lineage;
import org.baton.core.state.SoleVoters;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.record.ArchiveCatalog;
import org.baton.core.storage.record.MemberRecord;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveState;
import org.baton.core.storage.segment.FileCopy;
import org.baton.core.storage.segment.RecordFiles;
import org.baton.core.system.VersionedCodec;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.spi.codec.Codec;

/** Turns a data directory into one that an earlier release would have stored. */
final class LegacyDirectories {
  private static final VersionedCodec<MemberRecord> RECORD_CODEC =
      new VersionedCodec<>("member record", (byte) 4, Codec.of(MemberRecord.class));

  private LegacyDirectories() {}

  static void stopAndConvertDirectories(Cluster cluster, boolean namesViewGenerations) {
    RestartScripts.losePower(cluster, cluster.listRunning());
    for (SimulatedMember member : cluster.getMembers()) {
      SimulatedDisk files = cluster.getDirectories().getFiles(member);
      files.restore(convertDirectory(files, namesViewGenerations));
    }
  }

  /**
   * Keeps the files that a restart reads. Only 0.2.0 {@code namesViewGenerations}, and stores a
   * forced restart.
   */
  static SimulatedDisk convertDirectory(SimulatedDisk source, boolean namesViewGenerations) {
    SimulatedDisk target = new SimulatedDisk();
    try {
      for (Archive archive : new ArchiveCatalog(source).listArchives()) {
        copyArchive(archive, target);
      }
      MemberRecord record = MemberRecord.read(source).orElseThrow();
      writeRecord(
          target,
          record,
          convertRecord(record.view(), namesViewGenerations),
          record.forcedRestart().filter(_ -> namesViewGenerations),
          false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return target;
  }

  /** Makes the committed view in the record of {@code disk} list {@code archiveMembers}. */
  static void replaceArchiveMembers(SimulatedDisk disk, List<Peer> archiveMembers) {
    try {
      MemberRecord record = MemberRecord.read(disk).orElseThrow();
      ViewRecord old = record.view();
      DurableView view = old.views().getFirst();
      writeRecord(
          disk,
          record,
          new ViewRecord(
              old.groupId(),
              old.version(),
              old.epoch(),
              List.of(
                  new DurableView(
                      view.voters(), archiveMembers, view.generation(), 0, 0, Map.of())),
              old.departed(),
              old.formerArchiveMembers(),
              old.lineage(),
              old.soleVoters()),
          record.forcedRestart(),
          false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void writeRecord(
      SimulatedDisk disk,
      MemberRecord record,
      ViewRecord view,
      Optional<MemberRecord.ForcedRestart> forcedRestart,
      boolean hasUnverifiedFiles)
      throws IOException {
    RecordFiles.write(
        disk,
        "view",
        RECORD_CODEC.encode(
            new MemberRecord(
                record.group(),
                record.hasState(),
                record.memberIds(),
                record.promise(),
                view,
                forcedRestart,
                hasUnverifiedFiles,
                0)));
  }

  private static ViewRecord convertRecord(ViewRecord record, boolean namesViewGenerations) {
    List<DurableView> views =
        namesViewGenerations
            ? record.views()
            : record.views().stream()
                .map(it -> new DurableView(it.voters(), it.archiveMembers(), 0, 0, 0, Map.of()))
                .toList();
    return new ViewRecord(
        record.groupId(),
        record.version(),
        record.epoch(),
        views,
        record.departed(),
        namesViewGenerations ? record.formerArchiveMembers() : List.of(),
        Lineage.UNRECORDED,
        new SoleVoters(false, false));
  }

  private static void copyArchive(Archive source, SimulatedDisk disk) throws IOException {
    Archive target = new Archive(disk, source.getName().replaceFirst("m.*", ""));
    ArchiveState state = source.inspect();
    if (state.snapshot().isPresent()) {
      var bytes = new ByteArrayOutputStream();
      FileCopy.exportSnapshot(source, state.start(), bytes);
      FileCopy.importSnapshot(new ByteArrayInputStream(bytes.toByteArray()), target);
    }
    if (state.end().isAfter(state.start())) {
      // The empty segment of the imported snapshot would hide a segment that starts before it.
      disk.listFiles().stream()
          .filter(it -> it.startsWith(target.getName()) && it.endsWith(".segment"))
          .forEach(disk::removeFile);
    }
    for (ArchivePosition position = state.start();
        state.end().isAfter(position);
        position = target.inspect().end()) {
      var bytes = new ByteArrayOutputStream();
      FileCopy.exportSegment(source, position, state.end(), bytes);
      FileCopy.importSegment(new ByteArrayInputStream(bytes.toByteArray()), target);
    }
  }
}
