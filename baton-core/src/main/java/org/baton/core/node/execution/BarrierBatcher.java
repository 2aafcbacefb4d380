package org.baton.core.node.execution;

import java.util.LinkedHashMap;
import java.util.Map;
import org.baton.core.service.Archives;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.NodeStream;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the barriers of all of a node's members with one {@link Command.Barrier} at a time.
 *
 * <p>The command is created after the requests that it answers, and differs from every earlier one.
 * Any slot that contains it therefore follows all slots that were decided before those requests.
 */
public final class BarrierBatcher implements Group.Events {
  private static final long RETRY_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  /** A command's sequence has the term above these bits, so no successor repeats it. */
  private static final int COUNTER_BITS = 40;

  /**
   * No read completes before the slots ahead of its barrier are durable. While the disks hang,
   * further barriers would only fill the logs and the tails with slots. So beyond this many, a
   * barrier waits until the durable point has advanced since the previous one.
   */
  private static final long MAX_UNDURABLE_SLOT_COUNT = 250;

  private final long nodeId;
  private final Archives archives;
  private final GroupLog log;
  private final NodeStream stream;
  private final Timer retryTimer;
  private final Map<Long, Long> waitingSequences = new LinkedHashMap<>();
  private final Map<Long, Long> submittedSequences = new LinkedHashMap<>();
  private Command.@Nullable Barrier command;
  private long lastSequence;
  private long executedSlot;

  /** The durable point when the last command was created. */
  private long lastDurableSlot;

  public BarrierBatcher(ModuleContext context, long nodeId, long term) {
    this.nodeId = nodeId;
    this.lastSequence = term << COUNTER_BITS;
    this.archives = context.require(Archives.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.stream = context.require(NodeStream.SERVICE);
    this.retryTimer = new Timer(context, this::submitCommand);
    context.subscribe(NodeMembers.SERVICE, this::onRequest);
  }

  /** A new epoch or leader may have lost the command. */
  @Override
  public void onState(GroupState state, Roster roster) {
    submitCommand();
  }

  @Override
  public void onExecuted(ExecutedSlot slot) {
    executedSlot = slot.getSlotIndex();
    if (command != null && slot.getCommands().contains(command)) {
      submittedSequences.forEach(
          (memberId, sequence) ->
              stream.publish(
                  new StreamRecord.BarrierExecuted(
                      new Command.Barrier(memberId, sequence), slot.getSlotIndex())));
      submittedSequences.clear();
      command = null;
      retryTimer.cancel();
    }
    startNextBatch();
  }

  @Override
  public void onRemoved(GroupState finalState, ExecutedSlot finalSlot) {
    retryTimer.cancel();
  }

  private void onRequest(long memberId, NodeRequest request) {
    if (request instanceof NodeRequest.RequestBarrier(long sequence)
        && sequence > submittedSequences.getOrDefault(memberId, 0L)) {
      waitingSequences.merge(memberId, sequence, Math::max);
      startNextBatch();
    }
  }

  private void startNextBatch() {
    if (command != null || waitingSequences.isEmpty()) {
      return;
    }
    long durableSlot = archives.getDurablePoint().position().slotIndex();
    if (executedSlot - durableSlot <= MAX_UNDURABLE_SLOT_COUNT || durableSlot > lastDurableSlot) {
      lastDurableSlot = durableSlot;
      submittedSequences.putAll(waitingSequences);
      waitingSequences.clear();
      command = new Command.Barrier(nodeId, ++lastSequence);
      submitCommand();
    }
  }

  private void submitCommand() {
    if (command != null) {
      log.submit(command);
      retryTimer.schedule(RETRY_NANOS);
    }
  }
}
