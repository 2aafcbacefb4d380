package org.baton.core.node.durability;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.baton.api.ArchiveMember;
import org.baton.core.node.durability.SavedDurability.HeldSlot;
import org.baton.core.service.Archives;
import org.baton.core.service.Group;
import org.baton.core.service.NodeStream;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;

/** Derives from the ordered sync reports which slots are durable, and tells the node's members. */
public final class DurabilityModule implements ProtocolModule, Archives, Group.Events {

  private final NodeStream stream;
  private final Archives.Events events;
  private final SyncReports reports = new SyncReports();
  private final ArrayDeque<HeldSlot> heldSlots = new ArrayDeque<>();
  private ArchivePosition position = ArchivePosition.ORIGIN;

  /** The position after the last durable slot that the archives store. */
  private ArchivePosition archivedPosition = ArchivePosition.ORIGIN;

  private long epochBoundarySlot;
  private long durableEpoch;
  private @Nullable GroupState state;

  /** Null in a memory-only group. */
  private @Nullable Durability durability;

  public DurabilityModule(ModuleContext context) {

    this.stream = context.require(NodeStream.SERVICE);
    this.events = context.getNotifier(Archives.SERVICE);
    context.provide(Archives.SERVICE, this);
    context.subscribe(Group.SERVICE, this);
  }

  public SavedDurability save() {
    return new SavedDurability(
        position, archivedPosition, durableEpoch, List.copyOf(heldSlots), reports.save());
  }

  /** Called before the {@link Group} notifies of {@code savedState}. */
  public void restore(SavedDurability saved, GroupState savedState) {

    position = saved.position();
    archivedPosition = saved.archivedPosition();
    heldSlots.clear();
    heldSlots.addAll(saved.heldSlots());
    reports.restore(saved.reports());
    applyState(savedState);
    durableEpoch = saved.durableEpoch();
    events.onEpochDurable(durableEpoch);
  }

  @Override
  public DurablePoint getDurablePoint() {
    return new DurablePoint(durability == null ? 0 : durability.getGeneration(), position);
  }

  @Override
  public void learnDurablePoint(DurablePoint point) {
    if (state != null && point.generation() == getDurablePoint().generation()) {
      releaseSlots(point.position().slotIndex());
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
    return reports.listMemberIds(id -> !archivedPosition.isAfter(reports.getPosition(id)));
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
    GroupState current = requireNonNull(state);
    holdSlot(slot, current);
    reports.recordSlot(slot);
    long releasedSlot = position.slotIndex();
    releaseSlots(durability == null ? 0 : reports.getSyncedSlot(durability));
    if (releasedSlot <= epochBoundarySlot && position.slotIndex() > epochBoundarySlot) {
      durableEpoch = current.getEpoch();
      events.onEpochDurable(durableEpoch);
    }
  }

  @Override
  public void onRemoved(GroupState finalState, ExecutedSlot finalSlot) {
    holdSlot(finalSlot, finalState);
    releaseSlots(0);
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

  /** Releases the slots up to {@code syncedSlot}, and the following ones that need no sync. */
  private void releaseSlots(long syncedSlot) {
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
  }
}
