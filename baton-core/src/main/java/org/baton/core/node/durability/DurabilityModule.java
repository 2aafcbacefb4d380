package org.baton.core.node.durability;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.baton.api.ArchiveMember;
import org.baton.api.Peer;
import org.baton.core.node.durability.SavedDurability.HeldSlot;
import org.baton.core.service.Archives;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.NodeStream;
import org.baton.core.service.RemovalNotice;
import org.baton.core.service.StreamRecord;
import org.baton.core.service.SyncedSlots;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.slot.SmallGroups;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Command;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.SyncReport;
import org.baton.core.system.ChannelIds;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the archives' reports which slots are durable, and tells the node's members. Reports
 * are not ordered, so nodes know different durable points. See model/durable.pml.
 */
public final class DurabilityModule implements ProtocolModule, Archives, SyncedSlots, Group.Events {
  private final NodeStream stream;
  private final GroupLog log;
  private final Archives.Events events;
  private final SyncedSlots.Events syncEvents;
  private final Channel<SyncReport> channel;
  private final SyncReports reports = new SyncReports();
  private final ArrayDeque<HeldSlot> heldSlots = new ArrayDeque<>();
  private ArchivePosition position = ArchivePosition.ORIGIN;

  /** The position after the last durable slot that the archives store. */
  private ArchivePosition archivedPosition = ArchivePosition.ORIGIN;

  /** The position after the last archived slot up to the last change of the view record. */
  private ArchivePosition preparedPosition = ArchivePosition.ORIGIN;

  /** The last slot that is known to be durable. It may be ahead of the execution. */
  private long syncedSlot;

  /** The revision of the view record after the last held slot. */
  private long revision;

  private List<Peer> collectors = List.of();
  private boolean isLeader;
  private boolean isRemoved;
  private long epochBoundarySlot;
  private long durableEpoch;
  private @Nullable GroupState state;

  /** Null in a memory-only group. */
  private @Nullable Durability durability;

  public DurabilityModule(ModuleContext context) {
    this.stream = context.require(NodeStream.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.events = context.getNotifier(Archives.SERVICE);
    this.syncEvents = context.getNotifier(SyncedSlots.SERVICE);
    this.channel =
        new Channel<>(context, ChannelIds.SYNC_REPORTS, SyncReport.class, (_, it) -> onReport(it));
    context.provide(Archives.SERVICE, this);
    context.provide(SyncedSlots.SERVICE, this);
    context.subscribe(NodeMembers.SERVICE, (_, request) -> onRequest(request));
    context.subscribe(Group.SERVICE, this);
  }

  public SavedDurability save() {
    return new SavedDurability(
        position,
        archivedPosition,
        preparedPosition,
        durableEpoch,
        List.copyOf(heldSlots),
        reports.save());
  }

  /** Called before the {@link Group} notifies of {@code savedState}. */
  public void restore(SavedDurability saved, GroupState savedState) {

    position = saved.position();
    archivedPosition = saved.archivedPosition();
    preparedPosition = saved.preparedPosition();
    heldSlots.clear();
    heldSlots.addAll(saved.heldSlots());
    reports.restore(saved.reports());
    applyState(savedState);
    revision = getRevision();
    durableEpoch = saved.durableEpoch();
    events.onEpochDurable(durableEpoch);
  }

  /**
   * Follows the stream's record of a gap. A snapshot's slot is stable, which does not make it
   * durable, so the gap waits like an executed slot unless {@code durableSlot} covers it.
   */
  public void resumeAfterSkip(long durableSlot) {
    advanceSyncedSlot(durableSlot);
    releaseSlots();
  }

  /** The slot must be decided, but this node need not have executed it. */
  public boolean isDurable(long slotIndex) {
    return durability == null || slotIndex <= syncedSlot;
  }

  @Override
  public DurablePoint getDurablePoint() {
    return new DurablePoint(durability == null ? 0 : durability.getGeneration(), position);
  }

  @Override
  public void learnDurablePoint(DurablePoint point) {
    if (state != null && point.generation() == getDurablePoint().generation()) {
      learnSyncedSlot(point.position().slotIndex());
    }
  }

  @Override
  public void learnSyncedSlot(long slotIndex) {
    if (state != null && advanceSyncedSlot(slotIndex)) {
      releaseSlots();
    }
  }

  @Override
  public ArchivePosition getHandoverPosition() {
    return preparedPosition.isAfter(archivedPosition) ? preparedPosition : archivedPosition;
  }

  @Override
  public void submitReports() {
    List<SyncReport> unordered = reports.listUnorderedReports();
    if (!unordered.isEmpty()) {
      log.submit(new Command.RecordArchives(unordered));
    }
  }

  @Override
  public boolean isRebuilding() {
    return reports.isRebuilding();
  }

  @Override
  public Set<Long> listMemberIds(Predicate<ArchiveMember.State> condition) {
    return reports.listMemberIds(id -> condition.test(reports.getState(id)));
  }

  @Override
  public Set<Long> listCaughtUpIds() {
    ArchivePosition required = getHandoverPosition();
    return reports.listMemberIds(id -> !required.isAfter(reports.getPosition(id)));
  }

  @Override
  public List<ArchiveMember> describeMembers() {
    return durability == null || state == null
        ? List.of()
        : reports.describe(durability.getArchiveMembers(), state.membership().voters().size());
  }

  @Override
  public void onEpoch(EpochStart start) {
    epochBoundarySlot = start.slotIndex();
    if (state == null) {
      position = new ArchivePosition(start.slotIndex(), start.orderedIndex());
      archivedPosition = position;
    }
  }

  @Override
  public void onState(GroupState newState, Roster roster) {
    applyState(newState);
    List<Peer> nodes =
        SmallGroups.isSmall(roster) ? roster.getMembers() : List.of(roster.getLeader());
    collectors = nodes.stream().filter(node -> !node.equals(roster.getSelf())).toList();
    isLeader = roster.getLeader().equals(roster.getSelf());
  }

  private void applyState(GroupState newState) {
    state = newState;
    durability = newState.durability().orElse(null);
    if (durability != null) {
      reports.update(durability, newState.membership());
    }
  }

  @Override
  public void onExecuted(ExecutedSlot slot) {
    holdSlot(slot, requireNonNull(state));
    if (revision != getRevision()) {
      revision = getRevision();
      preparedPosition = SavedDurability.findArchivedEnd(archivedPosition, heldSlots);
    }
    reports.recordSlot(slot);
    advanceSyncedSlot(computeSyncedSlot());
    releaseSlots();
  }

  /** Only a {@link RemovalNotice} makes further slots durable. */
  @Override
  public void onRemoved(GroupState finalState, ExecutedSlot finalSlot) {
    isRemoved = true;
    holdSlot(finalSlot, finalState);
    releaseSlots();
  }

  private long getRevision() {
    return durability == null ? 0 : durability.getRevision();
  }

  private void onRequest(NodeRequest request) {
    if (request instanceof NodeRequest.ReportSync(SyncReport report)
        && reports.isUnordered(report)) {
      channel.send(collectors, report);
      onReport(report);
    }
  }

  private void onReport(SyncReport report) {
    if (!isRemoved && reports.recordReport(report)) {
      learnSyncedSlot(computeSyncedSlot());
      if (isLeader && reports.changesState(report)) {
        submitReports();
      }
    }
  }

  /** A slot that this node has not executed may need further archives. */
  private long computeSyncedSlot() {
    return durability == null || heldSlots.isEmpty()
        ? 0
        : Math.min(reports.getSyncedSlot(durability), heldSlots.getLast().position().slotIndex());
  }

  private boolean advanceSyncedSlot(long slotIndex) {
    if (slotIndex <= syncedSlot) {
      return false;
    }
    syncedSlot = slotIndex;
    syncEvents.onSynced(slotIndex);
    return true;
  }

  private void holdSlot(ExecutedSlot slot, GroupState after) {
    boolean needsSync =
        slot.isArchived() && after.durability().isPresent() && !after.isProvisional();

    var end = new ArchivePosition(slot.getSlotIndex(), slot.getLastIndex());
    if (!slot.isArchived() && !heldSlots.isEmpty() && !heldSlots.getLast().isArchived()) {
      // Both become durable together. Merging them bounds the queue while the archives stall.
      heldSlots.removeLast();
    }
    heldSlots.add(new HeldSlot(end, slot.isArchived(), needsSync));
  }

  /** Releases the slots up to {@link #syncedSlot}, and the following ones that need no sync. */
  private void releaseSlots() {
    long releasedSlot = position.slotIndex();
    while (!heldSlots.isEmpty()
        && (!heldSlots.element().needsSync()
            || heldSlots.element().position().slotIndex() <= syncedSlot)) {
      HeldSlot slot = heldSlots.remove();

      position = slot.position();
      if (slot.isArchived()) {
        archivedPosition = position;
      }
    }
    stream.publish(new StreamRecord.Durable(position.slotIndex(), reports.getSnapshotTurnId()));
    if (!isRemoved
        && releasedSlot <= epochBoundarySlot
        && position.slotIndex() > epochBoundarySlot) {
      durableEpoch = requireNonNull(state).getEpoch();
      events.onEpochDurable(durableEpoch);
    }
  }
}
