package org.baton.core.member.restart;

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
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.baton.api.Application;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.api.SwapRecord;
import org.baton.core.platform.Disk;
import org.baton.core.platform.Release;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot.DeliveredRun;
import org.baton.core.slot.NameTable;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Durability;
import org.baton.core.state.Generation;
import org.baton.core.state.GroupState;
import org.baton.core.state.Lineage;
import org.baton.core.state.Transition;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.record.EndMark;
import org.baton.core.storage.record.SnapshotHeader;
import org.baton.core.storage.record.WithheldSwaps;
import org.jspecify.annotations.Nullable;

/**
 * Restores an archive into the application, and derives the state in which the next generation
 * starts. The replay runs on the delivery thread; the results are read after it.
 */
final class ArchiveReplay implements ReplayPort.Replay {

  private final DataDirectory directory;
  private final StoredHistory history;

  private final Map<Long, Long> senderSequences = new HashMap<>();

  private final AtomicLong stepCount = new AtomicLong();
  private WithheldSwaps withheldSwaps = WithheldSwaps.NONE;
  private long lastEntrySlot;

  private @Nullable GroupState lastState;
  private final NameTable names = new NameTable();
  private long timeMicros;
  private Release release = Release.CURRENT;
  private ReplayObserver observer = (_, _, _) -> {};

  ArchiveReplay(Disk disk, StoredHistory history) {
    this.directory = new DataDirectory(disk, stepCount::incrementAndGet);
    this.history = history;
  }

  void setRelease(Release value) {
    release = value;
  }

  void setObserver(ReplayObserver value) {
    observer = value;
  }

  @Override
  public long replayTo(Application application) throws IOException {
    Inventory.Extent first = history.extents().getFirst();
    directory.readVerified(first, () -> restoreSnapshot(first, application));
    ArchivePosition position = first.start();
    for (Inventory.Extent extent : history.extents()) {
      ArchivePosition start = position;
      directory.readVerified(
          extent,
          () ->
              directory.readEntries(
                  extent, start, (slot, index) -> replaySlot(slot, index, application)));
      position = extent.end();
    }

    return position.lastIndex();
  }

  /** Returns a count that grows while the replay reads files and runs callbacks. Thread-safe. */
  long getStepCount() {
    return stepCount.get();
  }

  EndMark getEndMark() {
    return new EndMark(
        history.getGeneration(), history.getEnd().lastIndex(), history.getEnd().slotIndex());
  }

  /** {@code fenced} is the highest record among the members that promised the generation. */
  EpochStart createEpochStart(
      Peer founder, Restart restart, ViewRecord fenced, Optional<Integer> forcedArchiveSize) {
    Transition inherited =
        Transition.inheritModules(requireNonNull(lastState), restart.recoveredIndex());
    GroupState last = inherited.state();
    List<Departure> departures = listDepartures(last, fenced, restart);
    ViewRecord record =
        new ViewRecord(
            fenced.groupId(),
            new ViewRecord.Version(restart.generation(), 1),
            Math.max(fenced.epoch(), last.getEpoch()) + 2,
            restart.forced() ? List.of() : fenced.views(),
            ViewRecord.selectDeparted(departures),
            fenced.formerArchiveMembers(),
            extendLineage(founder, restart, fenced, departures),
            fenced.soleVoters());
    int archiveSize = forcedArchiveSize.orElse(last.durability().orElseThrow().archiveSize());
    Durability durability = Durability.createProvisional(archiveSize, Optional.of(restart), record);
    GroupState first = last.startGeneration(founder, release, departures, durability);
    List<SwapRecord> swaps =
        Stream.concat(withheldSwaps.events().stream(), inherited.swapEvents().stream()).toList();
    return EpochStart.startGeneration(
        first, Optional.of(new EpochStart.RestartNotice(restart, swaps)), timeMicros, names.save());
  }

  private Lineage extendLineage(
      Peer founder, Restart restart, ViewRecord fenced, List<Departure> departures) {
    Generation parent = history.getGeneration();
    int level = requireNonNull(lastState).getLevel();
    Lineage lineage =
        fenced
            .lineage()
            .addGeneration(
                parent,
                new Generation(restart.generation(), founder.id()),
                restart.forced(),
                level);
    if (lastState.membership().listsAllDepartures()) {
      Stream<Long> departedIds = departures.stream().map(it -> it.member().id());
      lineage =
          lineage.withLegacyMemberIds(
              Stream.concat(fenced.listMemberIds().stream(), departedIds).distinct().toList());
    }
    if (level >= 3) {
      lineage =
          lineage
              .withHolders(parent, fenced.formerArchiveMembers())
              .withHolders(parent, fenced.listArchiveMembers());
    }
    if (level >= 2) {
      // The restart notice is withheld until the first view, which is a generation's first
      // callback.
      boolean isEmpty = withheldSwaps.awaitsFirstView() || lastState.isProvisional();
      lineage = lineage.withEndSlot(parent, isEmpty ? 0 : lastEntrySlot);
    }
    return lineage.withRecoveredIndex(parent, restart.recoveredIndex(), restart.forced());
  }

  private void restoreSnapshot(Inventory.Extent extent, Application application)
      throws IOException {
    try (InputStream input = directory.openSnapshot(extent)) {
      SnapshotHeader header = SnapshotHeader.readFrom(input);
      checkLevel(header.state());
      lastState = header.state();
      timeMicros = header.timeMicros();
      names.restore(header.names());
      withheldSwaps = header.withheldSwaps();
      lastEntrySlot =
          extent.start().equals(history.getEnd())
              ? header.lastEntrySlot()
              : history.getEnd().slotIndex();
      senderSequences.putAll(header.senderSequences());
      observer.onReplay(extent.start().lastIndex(), header.state(), List.of());
      application.restore(
          extent.start().lastIndex(), new ProgressInputStream(input, stepCount::incrementAndGet));
      finishCallbacks();
    }
  }

  private void replaySlot(ArchivedSlot slot, long previousIndex, Application application) {
    GroupState before = requireNonNull(lastState);
    GroupState after = slot.state().orElse(before);
    checkLevel(after);
    observer.onReplay(previousIndex + slot.countMessages(), after, slot.eventsBefore());
    long groupId = before.durability().orElseThrow().record().groupId();
    slot.replayTo(application, history.getGeneration().createPosition(groupId, previousIndex));
    finishCallbacks();
    for (DeliveredRun run : slot.runs()) {
      long firstSequence = run.block().getFirstSequence(run.runIndex());
      senderSequences.put(
          run.sender().id(), firstSequence + run.block().getMessageCount(run.runIndex()) - 1);
    }
    lastState = after;
    timeMicros = slot.timeMicros();
    names.applySlot(
        slot.toExecutedSlot(new ArchivePosition(0, previousIndex + slot.countMessages())));
    withheldSwaps = withheldSwaps.applySlot(slot.eventsBefore(), before, after);
  }

  /** The power may have failed after an archive had a higher level, and before any record had. */
  private void checkLevel(GroupState state) {
    if (state.getLevel() > release.maxLevel()) {
      throw new IllegalStateException(release.findConflict(state.getLevel()).orElseThrow());
    }
  }

  /** An interrupt status that a callback has left set would close the next file channel. */
  private void finishCallbacks() {
    var _ = Thread.interrupted();
    stepCount.incrementAndGet();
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
    String reason = Generation.DEPARTURE_REASON_PREFIX + restart.generation();
    for (Peer voter : voters) {
      departures.add(
          new Departure(voter, false, reason, senderSequences.getOrDefault(voter.id(), 0L)));
    }
    return departures;
  }
}
