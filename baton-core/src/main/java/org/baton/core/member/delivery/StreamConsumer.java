package org.baton.core.member.delivery;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.core.latency.MessageTracer;
import org.baton.core.member.service.DurabilityGate;
import org.baton.core.member.service.OwnNode;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.GroupState;
import org.baton.core.state.Node;
import org.baton.core.storage.record.LogEntry;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Applies the node's records to one member, from its admission to its termination. Thread-safe. */
public final class StreamConsumer {
  private static final Logger LOG = PlainTextLogger.getLogger(StreamConsumer.class);

  /** An admission shows a running majority, like a renewal of the lease. */
  private static final long INITIAL_LEASE_NANOS = TimingConfig.DEFAULT.getMajorityLeaseNanos();

  /** No tolerated pause explains a lease with less than this left. */
  private static final long OVERDUE_LEASE_NANOS =
      INITIAL_LEASE_NANOS - TimingConfig.DEFAULT.getMaxHealthySilenceNanos();

  private final Peer self;
  private final LongSupplier clock;
  private final DurableOutput output;
  private final MessageTracer tracer;
  private final Counters.Counter gapCount;
  private final Consumer<Consumer<OwnNode.Events>> notifier;
  private final Consumer<Termination> terminator;
  private final Consumer<Termination> leaveHandler;
  private volatile @Nullable DurabilityGate gate;
  private @Nullable GroupState state;
  private @Nullable Roster roster;
  private @Nullable Departure departure;
  private volatile ArchivePosition executedPosition = ArchivePosition.ORIGIN;
  private StreamRecord.Status status = StreamRecord.Status.INITIAL;
  private volatile @Nullable Node node;
  private volatile List<Peer> linkedMembers = List.of();
  private volatile long revisionToMark;
  private long nodeId;
  private long slotNanos;
  private long maxSlotGapNanos;
  private long majorityDeadlineNanos;
  private boolean hasMajority;
  private boolean isLeaseOverdue;
  private boolean isArchiving;
  private boolean hasUnpublishedState;

  /**
   * {@code notifier} runs notifications to completion, on the protocol thread. {@code leaveHandler}
   * replaces {@code terminator} for {@link OwnNode.Events#onLeft}.
   */
  public StreamConsumer(
      LocalMember local,
      DurableOutput output,
      Consumer<Consumer<OwnNode.Events>> notifier,
      Consumer<Termination> terminator,
      Consumer<Termination> leaveHandler) {
    this.leaveHandler = leaveHandler;
    this.self = local.self();
    this.clock = local.platform()::nanoTime;
    this.output = output;
    this.tracer = local.tracer();
    this.gapCount = local.counters().register("stream_gaps");
    this.notifier = notifier;
    this.terminator = terminator;
  }

  /** This member enters the first epoch that lists it in this node. */
  public synchronized void setNodeId(long newNodeId) {
    nodeId = newNodeId;
  }

  /** The node published {@code record} no earlier than at {@code publishedNanos}. */
  public synchronized void accept(StreamRecord record, long publishedNanos) {
    switch (record) {
      case StreamRecord.Entered(EpochStart start) -> enter(start);
      case StreamRecord.Executed executed -> onExecuted(executed, publishedNanos);
      case StreamRecord.Skipped gap -> onSkipped(gap, publishedNanos);
      case StreamRecord.Durable durable -> onDurable(durable);
      case StreamRecord.Majority(long validNanos) ->
          majorityDeadlineNanos = publishedNanos + validNanos;
      case StreamRecord.Grant grant ->
          output.applyCredit(grant.credit(), grant.releasedSequences().getOrDefault(self.id(), 0L));
      case StreamRecord.Linked(List<Peer> members) -> linkedMembers = members;
      case StreamRecord.Status latest -> {
        status = latest;
        output.setArchiveMembers(latest.archiveMembers());
        output.getMemoryHistory().releaseEntries(latest.consumedSlot());
        output.getSpoolWriter().pollMembers();
      }
      case StreamRecord.Closed closed -> onClosed(closed);
      case StreamRecord.Failed(String detail) ->
          terminator.accept(new Termination(Termination.Cause.FAILED, detail));
      case StreamRecord.Traced traced -> tracer.recordTrace(traced.trace());
      case StreamRecord.MarkerRequested(long revision) -> revisionToMark = revision;
      case StreamRecord.BarrierExecuted(var barrier, long slotIndex) -> {
        if (barrier.memberId() == self.id() && departure == null) {
          output.confirmBarrier(barrier.sequence(), slotIndex - 1);
        }
      }
    }
  }

  /** Precedes each batch of records, which may be empty. */
  public synchronized void beginBatch() {
    output.recordSends();
  }

  /** Ends a batch of the protocol thread, which has published the status. */
  public synchronized void endBatch() {
    hasUnpublishedState = false;
    endBatchWithoutModules();
  }

  /** The protocol thread may be within a batch of its own. */
  public synchronized void endBatchWithoutModules() {
    long leaseNanos = majorityDeadlineNanos - clock.getAsLong();
    if (isLeaseOverdue != leaseNanos < OVERDUE_LEASE_NANOS) {
      isLeaseOverdue = !isLeaseOverdue;
      output.setLeaseOverdue(isLeaseOverdue);
    }
    boolean isLeaseValid = leaseNanos > 0;
    if (gate != null && isLeaseValid != hasMajority) {
      hasMajority = isLeaseValid;
      LOG.warn("{} has {} contact with a majority", self, hasMajority ? "regained" : "lost");
      output.setMajority(hasMajority);
    }
    flushPublishedSlots();
  }

  /** Only the protocol thread applies a new state, and it flushes when it has published that. */
  private void flushPublishedSlots() {
    if (!hasUnpublishedState) {
      output.flushSlots();
    }
  }

  /** Returns null while this member is not in the group. */
  public synchronized @Nullable GroupState findState() {
    return departure == null ? state : null;
  }

  /** Returns this member's node in the last state with this member, or null before the first. */
  public @Nullable Node findNode() {
    return node;
  }

  public List<Peer> getLinkedMembers() {
    return linkedMembers;
  }

  public synchronized boolean isArchiving() {
    return isArchiving;
  }

  public synchronized boolean isStateDurable() {
    return gate == null || gate.isStateDurable();
  }

  public long getRevisionToMark() {
    return revisionToMark;
  }

  public boolean hasEntered() {
    return gate != null;
  }

  public synchronized boolean hasMajority() {
    return hasMajority;
  }

  public ArchivePosition getExecutedPosition() {
    return executedPosition;
  }

  public synchronized long getMaxSlotGapNanos() {
    return Math.max(maxSlotGapNanos, clock.getAsLong() - slotNanos);
  }

  public synchronized StreamRecord.Status getStatus() {
    return status;
  }

  public synchronized Map<String, Long> collectSenderNames() {
    return gate == null ? Map.of() : gate.collectSenderNames();
  }

  public synchronized DurabilityGate getGate() {
    return requireNonNull(gate, "this member has not entered an epoch");
  }

  private void enter(EpochStart start) {
    if (start
        .state()
        .membership()
        .findNode(nodeId)
        .filter(it -> it.contains(self.id()))
        .isEmpty()) {
      return;
    }
    gate = new DurabilityGate(self, output, start);
    executedPosition = gate.getPosition();
    slotNanos = clock.getAsLong();
    majorityDeadlineNanos = slotNanos + INITIAL_LEASE_NANOS;
    hasMajority = true;
    output.setMajority(true);
    output.getAcceptanceMonitor().recordAdmission();
    hasUnpublishedState = true;
    applyChange(new StreamRecord.NextEpoch(start));
  }

  private void onExecuted(StreamRecord.Executed executed, long publishedNanos) {
    StreamRecord.StateChange change = executed.change().orElse(null);
    if (gate == null) {
      if (change instanceof StreamRecord.NextEpoch(EpochStart start)) {
        enter(start);
      }
      return;
    }
    if (departure != null) {
      return;
    }
    LogEntry entry =
        new LogEntry(executed.slot(), change == null ? requireNonNull(state) : change.state());
    gate.add(entry);
    output.confirmDemand(executed.slot(), self.id());
    applySlot(entry, change, publishedNanos);
  }

  private void onSkipped(StreamRecord.Skipped gap, long publishedNanos) {
    if (gate == null) {
      enter(gap.epochStart());
    }
    if (gate == null || departure != null || !gap.position().isAfter(executedPosition)) {
      return;
    }
    LOG.info(
        "{} continues after {}, and reads the slots since {} from the history",
        self,
        gap.position(),
        gate.getPosition());
    gapCount.increment();
    gate.addGap(gap);
    notifier.accept(OwnNode.Events::onSkipped);
    if (gap.state().membership().contains(self)
        && gap.state().getEpoch() != requireNonNull(state).getEpoch()) {
      notifier.accept(events -> events.onEpoch(gap.epochStart()));
    }
    var slot = ExecutedSlot.createEmpty(gap.position().slotIndex(), gap.position().lastIndex());
    applySlot(
        new LogEntry(slot, gap.state()),
        new StreamRecord.NextState(gap.state(), gap.senderSequences()),
        publishedNanos);
  }

  private void applySlot(
      LogEntry entry, StreamRecord.@Nullable StateChange change, long publishedNanos) {
    maxSlotGapNanos = Math.max(maxSlotGapNanos, publishedNanos - slotNanos);
    slotNanos = publishedNanos;
    executedPosition = entry.getPosition();
    hasUnpublishedState |= change != null;
    if (change != null && !change.state().membership().contains(self)) {
      // A long gap can outlast the departure's entry.
      departure =
          change
              .state()
              .membership()
              .findDeparture(self.id())
              .orElse(new Departure(self, false, "the group has removed it", 0));
      isArchiving = false;
      notifier.accept(events -> events.onRemoved(entry));
    } else if (change != null || isArchiving || entry.slot().archivesState()) {
      Map<Long, Long> senderSequences = change == null ? Map.of() : applyChange(change);
      notifier.accept(events -> events.onExecuted(entry, senderSequences));
    }
  }

  /** Returns the senders' sequences that {@code change} has. */
  private Map<Long, Long> applyChange(StreamRecord.StateChange change) {
    GroupState next = change.state();
    if (state == null || !state.membership().equals(next.membership())) {
      roster = next.createMemberRoster(self);
      node = next.membership().findNode(nodeId).orElse(node);
    }
    if (next.lacksSecondCopy()
        && (state == null || !state.lacksSecondCopy())
        && next.membership().voters().contains(self)) {
      LOG.warn(
          "{} refuses sends until a second member joins, because a message needs two disks unless archiveMembers is 1",
          self);
    }
    output.applyState(next);
    state = next;
    isArchiving = next.isArchiving(self.id());
    Map<Long, Long> senderSequences =
        switch (change) {
          case StreamRecord.NextState nextState -> nextState.senderSequences();
          case StreamRecord.NextEpoch(EpochStart start) -> {
            notifier.accept(events -> events.onEpoch(start));
            yield start.senderSequences();
          }
        };
    notifier.accept(events -> events.onState(next, requireNonNull(roster)));
    return senderSequences;
  }

  /** Once a slot after its removal is durable, the group no longer needs this member. */
  private void onDurable(StreamRecord.Durable durable) {
    if (gate == null) {
      return;
    }
    gate.release(durable.slotIndex());
    if (isArchiving) {
      notifier.accept(events -> events.onDurable(durable.snapshotTurnId() == self.id()));
    }
    if (departure != null && durable.slotIndex() > executedPosition.slotIndex()) {
      depart(departure.voluntary(), departure.reason());
    }
  }

  private void onClosed(StreamRecord.Closed closed) {
    if (departure != null) {
      depart(departure.voluntary(), departure.reason());
    } else if (gate != null) {
      closed.removals().stream()
          .filter(removal -> removal.memberId() == self.id())
          .findAny()
          .ifPresentOrElse(
              removal -> depart(removal.voluntary(), removal.reason()),
              () -> depart(false, closed.reason()));
    }
  }

  private void depart(boolean voluntary, String reason) {
    // The protocol thread may terminate the member before another thread ends this batch.
    flushPublishedSlots();
    if (!voluntary) {
      terminator.accept(new Termination(Termination.Cause.EVICTED, reason));
    } else if (lacksSlotsOfOwnViews()) {
      String detail =
          "it left, but lost contact with the group before it had received the messages after index "
              + getGate().getPosition().lastIndex();
      terminator.accept(new Termination(Termination.Cause.EVICTED, detail));
    } else {
      leaveHandler.accept(new Termination(Termination.Cause.LEFT, reason));
    }
  }

  /** A learner is in no view, and no slot removes the only voter. */
  private boolean lacksSlotsOfOwnViews() {
    List<Peer> voters = requireNonNull(state).membership().voters();
    return voters.contains(self)
        && (departure == null
            ? voters.size() > 1
            : executedPosition.isAfter(getGate().getPosition()));
  }
}
