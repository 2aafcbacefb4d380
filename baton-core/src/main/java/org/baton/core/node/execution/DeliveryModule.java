package org.baton.core.node.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.baton.api.MessageId;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.api.SwapRecord;
import org.baton.api.View;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.Lanes;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.NodeStream;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.slot.Position;
import org.baton.core.slot.RunSequence;
import org.baton.core.slot.SenderNames;
import org.baton.core.slot.Slot;
import org.baton.core.slot.SlotEvent;
import org.baton.core.slot.StateHashes;
import org.baton.core.stack.TurnBudget;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.state.Transition;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.GroupClock;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Round;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Executes decided slots in order. It is the only module that changes the replicated state. */
public final class DeliveryModule implements ProtocolModule, Group {
  private static final Logger LOG = PlainTextLogger.getLogger(DeliveryModule.class);

  /** A block that no slot after {@code slotIndex} refers to. */
  private record ResolvedBlock(long slotIndex, BlockId id) {}

  /** What changes together as commands are executed. */
  private record Current(EpochStart epochStart, GroupState state, Roster roster) {}

  private final Peer self;
  private final NodeMembers members;
  private final NodeStream stream;
  private final GroupLog log;
  private final Lanes lanes;
  private final Events events;
  private final DeliveryFilter filter;
  private final NameFilter names = new NameFilter();
  private final TurnBudget budget;
  private final Timer executionTimer;
  private final StateHashes hashes;
  private final GroupClock groupClock;
  private final DivergenceDetector divergence;
  private final Map<Long, Long> lanePositions = new HashMap<>();
  private final ArrayDeque<ResolvedBlock> resolvedBlocks = new ArrayDeque<>();
  private @Nullable Current current;
  private Optional<EpochStart.RestartNotice> restartNotice = Optional.empty();
  private Round executedRound = Round.firstOf(0);
  private long executedSlot;
  private long stableSlot;
  private long settledEpoch;
  private long timeMicros;
  private boolean isMemoryLimited;

  /** The state that has removed this node. */
  private @Nullable GroupState finalState;

  public DeliveryModule(ModuleContext context, LocalMember local, StateHashes hashes) {
    this.hashes = hashes;
    this.groupClock = local.groupClock();
    this.self = local.self();
    this.members = context.require(NodeMembers.SERVICE);
    this.stream = context.require(NodeStream.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.events = context.getNotifier(Group.SERVICE);
    this.filter =
        new DeliveryFilter(id -> resolvedBlocks.add(new ResolvedBlock(executedSlot, id)), names);
    this.budget = local.turnBudget();
    this.executionTimer = new Timer(context, this::executeDecidedSlots);
    this.divergence =
        new DivergenceDetector(
            context,
            local,
            hashes,
            () -> requireNonNull(current).roster(),
            () -> executionTimer.schedule(0));
    context.subscribe(GroupLog.SERVICE, this::executeDecidedSlots);
    context.provide(Group.SERVICE, this);
  }

  @Override
  public void enter(EpochStart start) {
    if (current == null) {
      executedSlot = start.slotIndex();
      stableSlot = executedSlot;
      executedRound = start.slotRound();
      restartNotice = start.restartNotice();
      advanceTime(start.timeMicros());
      names.getTable().restore(start.names());
      stream.publish(new StreamRecord.Entered(start));
      enterEpoch(start);
    }
  }

  @Override
  public Optional<EpochStart> getEpochStart() {
    return current == null ? Optional.empty() : Optional.of(current.epochStart());
  }

  @Override
  public long getExecutedSlot() {
    return executedSlot;
  }

  @Override
  public long getOrderedIndex() {
    return filter.getOrderedIndex();
  }

  @Override
  public long getLastSequence(long senderId) {
    return filter.getLastSequence(senderId);
  }

  @Override
  public boolean isHeldBack(long senderId, long firstSequence) {
    return filter.isHeldBack(senderId, firstSequence);
  }

  @Override
  public List<BlockId> listPartlyOrderedBlocks() {
    return filter.listPartlyOrderedBlocks();
  }

  @Override
  public long getStableSlot() {
    return stableSlot;
  }

  @Override
  public boolean isMemoryLimited() {
    return isMemoryLimited;
  }

  @Override
  public long countHeldBytes() {
    return filter.countHeldBytes();
  }

  /** Tells whether this node has entered the group, and has not executed its removal. */
  public boolean isInGroup() {
    return current != null && finalState == null;
  }

  public SavedState saveState() {
    Current saved = requireNonNull(current);
    return new SavedState(
        saved.epochStart(),
        saved.state(),
        restartNotice,
        Optional.ofNullable(finalState),
        names.getTable().saveOwners());
  }

  /** Returns the highest {@link Command.Checkpoint#settledEpoch}. */
  public long getSettledEpoch() {
    return settledEpoch;
  }

  public SavedExecution saveExecution() {
    List<Peer> voters = requireNonNull(current).state().membership().voters();
    return new SavedExecution(
        new Position(executedRound, executedSlot),
        settledEpoch,
        new HashMap<>(lanePositions),
        filter.save(voters),
        timeMicros);
  }

  /**
   * Continues after a slot that a predecessor or another node has executed.
   *
   * @param blockIds the blocks in the store that are not stable
   */
  public void restore(
      SavedState saved, SavedExecution execution, Roster roster, List<BlockId> blockIds) {
    executedSlot = execution.position().index();
    executedRound = execution.position().round();
    settledEpoch = execution.settledEpoch();
    advanceTime(execution.timeMicros());
    resolvedBlocks.clear();
    lanePositions.clear();
    lanePositions.putAll(execution.lanePositions());

    restartNotice = saved.restartNotice();
    finalState = saved.finalState().orElse(null);
    names.getTable().restore(new SenderNames(saved.nameOwners(), execution.filter().lastNumbers()));
    filter.restore(execution.filter(), saved.state().membership().voters(), lanes::getBlock);
    Set<BlockId> openIds = execution.collectOpenIds();
    for (BlockId id : blockIds) {
      boolean isCut = id.sequence() <= lanePositions.getOrDefault(id.writerId(), 0L);
      if (isCut ? !openIds.contains(id) : !roster.isVoter(id.writerId())) {
        resolvedBlocks.add(new ResolvedBlock(executedSlot, id));
      }
    }
    boolean isSkip = current != null;
    hashes.clear();
    divergence.cancelDispute();
    if (current == null || current.state().getEpoch() != saved.state().getEpoch()) {
      events.onEpoch(saved.epochStart());
    }
    publish(new Current(saved.epochStart(), saved.state(), roster));
    if (isSkip) {
      events.onSkipped();
    }
    if (finalState != null) {
      // The predecessor has published the contents of the final slot.
      skipToRemoval(finalState, execution);
    }
  }

  /** Executes no further slot, because {@code state} has removed this node. */
  public void skipToRemoval(GroupState state, SavedExecution execution) {
    finalState = state;
    executedSlot = execution.position().index();
    filter.setOrderedIndex(execution.filter().orderedIndex());
    events.onRemoved(state, ExecutedSlot.createEmpty(executedSlot, filter.getOrderedIndex()));
  }

  private void executeDecidedSlots() {

    while (finalState == null && current != null && !executionTimer.isScheduled()) {
      Slot slot = log.findExecutableSlot(executedSlot + 1).orElse(null);
      // The slots that follow the end of an epoch are void, even if they were decided.
      if (slot == null || slot.round().epoch() != current.state().getEpoch()) {
        break;
      }
      if (!divergence.permitsSlot(slot)) {
        break;
      }
      execute(slot, current);
      if (budget.isExhausted() && log.findExecutableSlot(executedSlot + 1).isPresent()) {
        executionTimer.schedule(0);
      }
    }
    lanes.releaseStableBlocks(members.getReleasedSlot());
  }

  private void execute(Slot slot, Current before) {
    executedSlot = slot.index();
    executedRound = slot.round();
    isMemoryLimited = slot.runs().isMemoryLimited();
    boolean hasTimeAdvanced = slot.timeMicros() > timeMicros;
    advanceTime(slot.timeMicros());
    long firstIndex = filter.getOrderedIndex() + 1;
    boolean startsEpoch = slot.index() == before.epochStart().slotIndex() + 1;
    List<SlotEvent> eventsBefore = startsEpoch ? establishEpoch(before) : List.of();
    List<ExecutedSlot.DeliveredRun> runs = orderRuns(slot.runs());
    List<SlotEvent> eventsAfter =
        names.takeEvents(hasOnlyCredits(slot) ? List.of() : applyCommands(slot, before));
    GroupState state = finalState != null ? finalState : requireNonNull(current).state();
    if (hasTimeAdvanced
        && slot.hasTick()
        && before.state().deliversTicks()
        && state.deliversTicks()) {
      eventsAfter =
          Stream.concat(eventsAfter.stream(), Stream.of(new SlotEvent.TickEvent(timeMicros)))
              .toList();
    }
    boolean isChanged = !Objects.equals(state, before.state());
    // The first slot of an epoch shows a joiner when the state at its admission is durable.
    boolean archivesState = startsEpoch || (isChanged && needsArchiving(before.state(), state));
    ExecutedSlot executed =
        new ExecutedSlot(
            slot.index(),
            firstIndex,
            filter.getOrderedIndex(),
            timeMicros,
            eventsBefore,
            runs,
            slot.commands(),
            eventsAfter,
            archivesState);
    stream.publish(
        new StreamRecord.Executed(
            executed, isChanged ? describeChange(before, state) : Optional.empty()));
    for (Command command : slot.commands()) {
      if (command instanceof Command.MarkRecord(long revision)) {
        stream.publish(new StreamRecord.MarkerRequested(revision));
      }
    }
    if (finalState != null) {
      events.onRemoved(finalState, executed);
    } else {
      hashes.advanceTo(slot.index());
      log.markExecuted(slot.getPosition(), requireNonNull(current).roster());
      events.onExecuted(executed);
    }
  }

  /** The group time never decreases, whatever a proposer's clock says. */
  private void advanceTime(long proposedMicros) {
    timeMicros = Math.max(timeMicros, proposedMicros);
    groupClock.advanceTo(timeMicros);
  }

  /** Such a slot changes no state. */
  private static boolean hasOnlyCredits(Slot slot) {
    for (Command command : slot.commands()) {
      if (!(command instanceof Command.Credit)) {
        return false;
      }
    }
    return true;
  }

  /** Roles and swap approvals change often, and mean nothing after a restart. */
  private static boolean needsArchiving(GroupState before, GroupState after) {
    return after.getEpoch() != before.getEpoch()
        || after.settings().revision() != before.settings().revision()
        || after.deployment().awaitsStarts() != before.deployment().awaitsStarts()
        || !after.deployment().history().equals(before.deployment().history());
  }

  private Optional<StreamRecord.StateChange> describeChange(Current before, GroupState state) {
    EpochStart start = requireNonNull(current).epochStart();
    if (start.slotIndex() == executedSlot) {
      return Optional.of(new StreamRecord.NextEpoch(start));
    }
    boolean mayStartArchives = !state.durability().equals(before.state().durability());
    return Optional.of(
        new StreamRecord.NextState(state, mayStartArchives ? collectSequences(state) : Map.of()));
  }

  private Map<Long, Long> collectSequences(GroupState state) {
    Map<Long, Long> sequences = new LinkedHashMap<>();
    for (Peer voter : state.membership().voters()) {
      sequences.put(voter.id(), filter.getLastSequence(voter.id()));
    }
    return sequences;
  }

  /**
   * A view is announced with the first slot of its epoch. A majority of the new voters have voted
   * for that slot, so the group no longer depends on the members that left.
   */
  private List<SlotEvent> establishEpoch(Current epoch) {

    if (epoch.epochStart().viewId() != epoch.state().getEpoch()) {
      return List.of();
    }
    View view = epoch.epochStart().getView();
    Roles roles = epoch.state().membership().roles();
    Optional<EpochStart.RestartNotice> notice = restartNotice;
    restartNotice = Optional.empty();
    return Stream.concat(
            notice.stream().flatMap(EpochStart.RestartNotice::streamEvents),
            Stream.of(new SlotEvent.ViewEvent(view), new SlotEvent.RolesEvent(roles)))
        .toList();
  }

  private List<ExecutedSlot.DeliveredRun> orderRuns(RunSequence sequence) {
    Cut cut = sequence.cut();
    if (sequence.dropsHeldRuns()) {
      notifyOfDroppedRuns(filter.collectHeldRuns(members.listMemberIds()));
      filter.dropHeldRuns();
    }
    if (cut.lastBlocks().isEmpty()) {
      return List.of();
    }
    List<ExecutedSlot.DeliveredRun> runs = new ArrayList<>();
    for (BlockId last : cut.lastBlocks()) {
      long position = lanePositions.getOrDefault(last.writerId(), 0L);
      while (position < last.sequence()) {
        filter.addBlock(lanes.getBlock(new BlockId(last.writerId(), ++position)));
      }
      lanePositions.put(last.writerId(), position);
    }
    lanes.markOrdered(cut);
    sequence.forEachRange(range -> filter.accept(range, runs));
    return runs;
  }

  private List<SlotEvent> applyCommands(Slot slot, Current before) {
    for (Command command : slot.commands()) {
      if (command instanceof Command.Checkpoint checkpoint) {

        settledEpoch = Math.max(settledEpoch, checkpoint.settledEpoch());
        events.onCheckpoint(checkpoint);
      } else if (command.mayEndEpoch()) {
        divergence.recordEpochCommand(slot.index());
      }
    }
    Transition transition =
        Transition.apply(
            before.state(), slot.commands(), filter.getOrderedIndex(), filter::getLastSequence);
    List<SlotEvent> applicationEvents = new ArrayList<>();
    for (SwapRecord swap : transition.swapEvents()) {
      applicationEvents.add(new SlotEvent.SwapEvent(swap));
    }
    restartNotice = restartNotice.map(notice -> notice.addSwaps(transition.swapEvents()));
    GroupState state = transition.state();
    Membership membership = state.membership();
    boolean endsEpoch = membership.epoch() != before.state().getEpoch();
    // A new view brings its own report of the roles.
    if (!changesView(before.state(), state)
        && !membership.roles().equals(before.state().membership().roles())) {
      LOG.debug("{}: slot {} assigns {}", self, slot.index(), membership.roles());
      applicationEvents.add(new SlotEvent.RolesEvent(membership.roles()));
    }
    if (endsEpoch) {
      endEpoch(slot, before, state);
    } else if (!membership.hasSameRoster(before.state().membership())) {
      Roster roster = state.createRoster(self);

      publish(new Current(before.epochStart(), state, roster));
    } else if (!state.equals(before.state())) {
      publish(new Current(before.epochStart(), state, before.roster()));
    }
    return restartNotice.isPresent() ? List.of() : applicationEvents;
  }

  private void endEpoch(Slot slot, Current before, GroupState state) {
    Membership membership = state.membership();
    if (membership.findNode(self.id()).isEmpty()) {
      finalState = state;
      return;
    }
    Map<Long, Long> positions = new LinkedHashMap<>();
    membership.nodes().stream()
        .filter(Node::voting)
        .forEach(node -> positions.put(node.id(), lanePositions.getOrDefault(node.id(), 0L)));
    boolean viewChanged = changesView(before.state(), state);
    Set<MessageId> droppedRuns = filter.collectUnresolvedRuns(members.listMemberIds());
    enterEpoch(
        new EpochStart(
            slot.index(),
            slot.round(),
            filter.getOrderedIndex(),
            state,
            positions,
            collectSequences(state),
            viewChanged ? membership.epoch() : before.epochStart().viewId(),
            viewChanged ? filter.getOrderedIndex() : before.epochStart().viewIndex(),
            restartNotice,
            timeMicros,
            names.getTable().save()));
    notifyOfDroppedRuns(droppedRuns);
  }

  private void notifyOfDroppedRuns(Set<MessageId> firstMessages) {
    if (!firstMessages.isEmpty()) {
      events.onRunsDropped(firstMessages);
    }
  }

  private static boolean changesView(GroupState before, GroupState after) {
    return before.isProvisional()
        ? !after.isProvisional()
        : !after.membership().voters().equals(before.membership().voters());
  }

  private void enterEpoch(EpochStart start) {
    Roster roster = start.state().createRoster(self);
    long epoch = start.state().getEpoch();
    LOG.debug("{}: epoch {} starts after slot {}", self, epoch, start.slotIndex());
    filter.enterEpoch(start);
    lanePositions.clear();
    lanePositions.putAll(start.lanePositions());
    lanes.enterEpoch(roster, start.lanePositions());
    log.enterEpoch(epoch, new Position(start.slotRound(), start.slotIndex()), roster);
    events.onEpoch(start);
    publish(new Current(start, start.state(), roster));
  }

  private void publish(Current next) {
    current = next;
    hashes.recordState(executedSlot, next.state(), next.epochStart().orderedIndex());
    events.onState(next.state(), next.roster());
  }

  /** Only repairs need the slots up to {@code slotIndex}, which the node's stream must have. */
  public void releaseBlocks(long slotIndex) {
    stableSlot = slotIndex;
    while (!resolvedBlocks.isEmpty() && resolvedBlocks.element().slotIndex() <= slotIndex) {
      ResolvedBlock block = resolvedBlocks.remove();
      lanes.markStable(block.id(), block.slotIndex());
    }
  }
}
