package org.baton.core.member.delivery;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.ArchiveMember;
import org.baton.api.ArchiveStatus;
import org.baton.api.Departure;
import org.baton.api.MemberStatus;
import org.baton.api.Roles;
import org.baton.api.View;
import org.baton.core.member.restart.ReplayObserver;
import org.baton.core.member.send.BarrierSequence;
import org.baton.core.member.send.SendResolver;
import org.baton.core.member.service.OwnNode;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.SlotEvent;
import org.baton.core.state.Deployment;
import org.baton.core.state.GroupState;
import org.baton.core.state.PendingSwap;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.record.LogEntry;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;

/** Copies the stack's status to where any thread can read it. */
public final class StatusPublisher implements ProtocolModule, OwnNode.Events, ReplayObserver {
  /** The counters change without a notification. */
  private static final long MAX_AGE_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  private static final MemberStatus INITIAL_STATUS =
      new MemberStatus(
          new View(0, 0, List.of()),
          new Roles(List.of(), List.of()),
          List.of(),
          false,
          0,
          List.of(),
          List.of(),
          ArchiveStatus.NONE,
          Map.of());

  private final FinalState finalState = new FinalState();
  private final BarrierSequence barrierSequence = new BarrierSequence();
  private final SendResolver resolver = new SendResolver(barrierSequence);
  private volatile MemberStatus status = INITIAL_STATUS;

  private volatile View replayedView = INITIAL_STATUS.view();
  private volatile @Nullable GroupState replayedState;
  private volatile long orderedIndex;

  private volatile boolean hasMajority;
  private volatile List<ArchiveMember> archiveMembers = List.of();
  private volatile @Nullable GroupState state;
  private View view = INITIAL_STATUS.view();
  private boolean stale = true;
  private long publishedNanos;

  @Override
  public void onEpoch(EpochStart start) {
    view = start.getView();
  }

  @Override
  public void onState(GroupState newState, Roster roster) {
    state = newState;
    finalState.setExecutedState(newState);
    resolver.setExecutedMembership(newState.membership());
    stale = true;
  }

  @Override
  public void onExecuted(LogEntry entry, Map<Long, Long> senderSequences) {
    stale |= entry.slot().archivesState();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A replay repeats one object until the state changes.
  public void onReplay(long lastIndex, GroupState next, List<SlotEvent> eventsBefore) {
    orderedIndex = lastIndex;
    if (!next.isProvisional() && next != replayedState) {
      replayedState = next;
      finalState.setDurableState(next);
    }
    recordReplayedViews(eventsBefore);
  }

  /** Precedes the callbacks of {@code slot} in the replay after a checkpoint. Thread-safe. */
  public void onCheckpointReplay(ArchivedSlot slot) {
    finalState.setReplayedState(slot.state().filter(it -> !it.isProvisional()));
    recordReplayedViews(slot.eventsBefore());
    recordReplayedViews(slot.eventsAfter());
  }

  private void recordReplayedViews(List<SlotEvent> events) {
    for (SlotEvent event : events) {
      if (event instanceof SlotEvent.ViewEvent(View replayed)) {
        replayedView = replayed;
      }
    }
  }

  public void setMajority(boolean value) {
    hasMajority = value;
  }

  public boolean hasMajority() {
    return hasMajority;
  }

  void setArchiveMembers(List<ArchiveMember> members) {
    archiveMembers = members;
  }

  long getOrderedIndex() {
    return orderedIndex;
  }

  void setOrderedIndex(long index) {
    orderedIndex = index;
  }

  void setFinalState(GroupState durableState) {
    finalState.setDurableState(durableState);
    resolver.setFinalMembership(durableState.membership());
  }

  public boolean isStale(long nowNanos) {
    return stale || nowNanos - publishedNanos >= MAX_AGE_NANOS;
  }

  /** Takes ownership of {@code counters}. */
  public void publishStatus(
      long executedIndex, ArchiveStatus archive, Map<String, Long> counters, long nowNanos) {
    Optional<Deployment> deployment = Optional.ofNullable(state).map(GroupState::deployment);
    Optional<PendingSwap> swap = deployment.flatMap(Deployment::pendingSwap);
    counters.put("swap_phase", swap.map(pending -> pending.isInTrial() ? 2L : 1L).orElse(0L));
    counters.put(
        "swap_approvals", swap.map(pending -> (long) pending.approvals().size()).orElse(0L));
    status =
        new MemberStatus(
            view,
            state == null ? INITIAL_STATUS.roles() : state.membership().roles(),
            List.of(),
            hasMajority,
            executedIndex,
            List.of(),
            state == null ? List.of() : state.membership().departures(),
            archive,
            counters);
    stale = false;
    publishedNanos = nowNanos;
  }

  /** Thread-safe. */
  public MemberStatus getStatus() {
    MemberStatus published = status;
    boolean isInMajority = hasMajority && !published.view().members().isEmpty();
    GroupState replayed = published.view().members().isEmpty() ? replayedState : null;
    return new MemberStatus(
        // A provisional generation has the view 0, which no callback announces.
        published.view().id() == 0 && replayedView.id() > 0 ? replayedView : published.view(),
        replayed == null ? published.roles() : replayed.membership().roles(),
        finalState.getModules(),
        isInMajority,
        Math.max(published.orderedIndex(), orderedIndex),
        finalState.getSwaps(),
        finalState.getDepartures(),
        getArchiveStatus(published.archive(), isInMajority),
        published.counters());
  }

  /** Adds what changes while a follower's protocol thread sleeps. */
  private ArchiveStatus getArchiveStatus(ArchiveStatus published, boolean isInMajority) {
    List<ArchiveMember> states = archiveMembers;
    boolean areStatesCurrent =
        states.stream().map(ArchiveMember::member).toList().equals(published.members());
    List<ArchiveMember> lastStates = areStatesCurrent ? states : published.memberStates();
    return new ArchiveStatus(
        published.generation(),
        published.members(),
        published.members().isEmpty() ? published.durableIndex() : orderedIndex,
        published.restart(),
        published.pendingRestart(),
        isInMajority ? lastStates : lastStates.stream().map(StatusPublisher::expireState).toList());
  }

  /** States follow from the log, which a member without a majority no longer gets. */
  private static ArchiveMember expireState(ArchiveMember last) {
    ArchiveMember.State state =
        last.state().isSyncing() ? ArchiveMember.State.STALLED : last.state();
    return new ArchiveMember(last.member(), state, last.syncedIndex(), false);
  }

  /** Returns the voters of a provisional generation too, as the view 0. Thread-safe. */
  public View getExecutedView() {
    View published = status.view();
    return published.members().isEmpty() && replayedState != null ? replayedView : published;
  }

  /** Thread-safe. */
  public List<Departure> listExecutedDepartures() {
    return status.departures();
  }

  /** Thread-safe. */
  public Optional<GroupState> findDurableState() {
    return finalState.findDurableState();
  }

  /** Thread-safe. */
  public Optional<GroupState> findExecutedState() {
    return Optional.ofNullable(state);
  }

  public BarrierSequence getBarrierSequence() {
    return barrierSequence;
  }

  public SendResolver getResolver() {
    return resolver;
  }
}
