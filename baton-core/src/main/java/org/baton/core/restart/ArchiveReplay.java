package org.baton.core.restart;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.baton.api.Application;
import org.baton.api.Artifact;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.core.archive.ArchiveCatalog;
import org.baton.core.archive.ArchivedSlot;
import org.baton.core.archive.SnapshotHeader;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.archive.storage.ArchiveReader;
import org.baton.core.delivery.EpochStart;
import org.baton.core.delivery.ExecutedSlot.DeliveredRun;
import org.baton.core.platform.Disk;
import org.baton.core.state.Command;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.PendingSwap;
import org.baton.core.state.Transition;
import org.baton.core.state.ViewRecord;
import org.baton.core.text.PlainTextLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Restores an archive into the application, and derives the state in which the next generation
 * starts. The replay runs on the delivery thread; the results are read after it.
 */
final class ArchiveReplay implements RecoveryPort.Replay {
  private static final Logger LOG = PlainTextLogger.getLogger(ArchiveReplay.class);

  private final ArchiveCatalog catalog;
  private final ArchiveCatalog.Restorable source;
  private final Map<Long, Long> senderSequences = new HashMap<>();
  private final List<Artifact> jars = new ArrayList<>();
  private @Nullable GroupState lastState;

  ArchiveReplay(Disk disk, ArchiveCatalog.Restorable source) {
    this.catalog = new ArchiveCatalog(disk);
    this.source = source;
  }

  @Override
  public long replayTo(Application application) throws IOException {
    ArchivePosition snapshot = source.state().snapshot().orElseThrow();
    try (InputStream input = source.archive().openSnapshot(snapshot)) {
      SnapshotHeader header = SnapshotHeader.readFrom(input);
      lastState = header.state();
      senderSequences.putAll(header.senderSequences());
      application.restore(snapshot.lastIndex(), input);
    }
    ArchivePosition end = source.state().end();
    if (end.isAfter(snapshot)) {
      replayEntries(snapshot, end, application);
    }
    abortPendingSwap(application, end.lastIndex());
    readJars();
    return end.lastIndex();
  }

  List<Artifact> getJars() {
    return jars;
  }

  /** {@code fenced} is the highest record among the members that promised the generation. */
  EpochStart createEpochStart(Peer founder, Restart restart, ViewRecord fenced) {
    GroupState last = requireNonNull(lastState);
    List<Departure> departures = listDepartures(last, fenced, restart);
    ViewRecord record =
        new ViewRecord(
            fenced.groupId(),
            new ViewRecord.Version(restart.generation(), 1),
            Math.max(fenced.epoch(), last.getEpoch()) + 2,
            restart.forced() ? List.of() : fenced.views(),
            ViewRecord.selectDeparted(departures),
            fenced.formerArchiveMembers());
    int archiveSize = last.durability().orElseThrow().archiveSize();
    Durability durability = Durability.createProvisional(archiveSize, Optional.of(restart), record);
    GroupState first = last.startGeneration(founder, departures, durability);
    return EpochStart.startGeneration(first, restart.recoveredIndex());
  }

  /** Stops at {@code end}, because a damaged archive cannot be read beyond it. */
  private void replayEntries(ArchivePosition start, ArchivePosition end, Application application)
      throws IOException {
    try (ArchiveReader reader = source.archive().readAfterSlot(start.slotIndex())) {
      for (ArchivePosition position = start; end.isAfter(position); ) {
        ArchiveReader.Entry entry = reader.readNext();
        if (entry == null) {
          throw new IOException("the archive now ends at " + position + ", before " + end);
        }
        ArchivedSlot slot = ArchivedSlot.decode(entry);
        slot.replayTo(application, position.lastIndex());
        for (DeliveredRun run : slot.runs()) {
          long firstSequence = run.block().getFirstSequence(run.runIndex());
          senderSequences.put(
              run.sender().id(), firstSequence + run.block().getMessageCount(run.runIndex()) - 1);
        }
        lastState = slot.state().orElse(lastState);
        position = entry.position();
      }
    }
  }

  private void abortPendingSwap(Application application, long lastIndex) {
    GroupState last = requireNonNull(lastState);
    PendingSwap swap = last.deployment().pendingSwap().orElse(null);
    if (swap != null) {
      Command abort = new Command.AbortSwap(swap.getId(), "the group restarted from disk");
      Transition transition = Transition.apply(last, List.of(abort), lastIndex, _ -> 0);
      transition.swapEvents().forEach(application::onSwap);
      lastState = transition.state();
    }
  }

  /** Without its jar a module fails to load, and the group installs its fallback. */
  private void readJars() {
    for (String hash : requireNonNull(lastState).deployment().getRetainedJarHashes()) {
      try {
        jars.add(catalog.readJar(hash));
      } catch (IOException e) {
        LOG.error("the archive lacks a module's jar: {}", e.getMessage());
      }
    }
  }

  /** Every former voter departs, with the last of its messages that the archive holds. */
  private List<Departure> listDepartures(GroupState last, ViewRecord fenced, Restart restart) {
    List<Departure> departures = new ArrayList<>(last.membership().departures());
    Set<Peer> voters = new LinkedHashSet<>(last.membership().voters());
    // The departures of an older record may have expired from the archive, with their sequences.
    if (fenced.epoch() > last.getEpoch()) {
      voters.addAll(fenced.departed());
    }
    voters.addAll(fenced.listVoters());
    departures.forEach(departure -> voters.remove(departure.member()));
    String reason = "the group restarted as generation " + restart.generation();
    for (Peer voter : voters) {
      departures.add(
          new Departure(voter, false, reason, senderSequences.getOrDefault(voter.id(), 0L)));
    }
    return departures;
  }
}
