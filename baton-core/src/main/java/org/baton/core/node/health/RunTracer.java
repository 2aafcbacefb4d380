package org.baton.core.node.health;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.baton.core.latency.MessageTracer;
import org.baton.core.latency.RunTrace;
import org.baton.core.service.Archives;
import org.baton.core.service.Group;
import org.baton.core.service.Lanes;
import org.baton.core.service.Outbox;
import org.baton.core.service.SlotExchange;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.slot.ExecutedSlot.DeliveredRun;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;

/** Times the sampled runs of this node's members, from the outbox until they are durable. */
public final class RunTracer implements Group.Events {
  private static final int MAX_PENDING_RUNS = 256;

  /** As many slots can be undecided. */
  private static final int SLOT_COUNT = 128;

  private record SentRun(long senderId, long firstSequence, long sentNanos) {}

  private record ExecutedRun(
      SentRun sent,
      long lastSequence,
      long slotIndex,
      long storedNanos,
      long proposedNanos,
      long executedNanos) {}

  private final LongSupplier clock;
  private final MessageTracer tracer;
  private final Group group;
  private final Lanes lanes;
  private final Archives archives;
  private final List<SentRun> sentRuns = new ArrayList<>();
  private final List<ExecutedRun> executedRuns = new ArrayList<>();

  /** The arrival times of the recent slots, by index modulo the length. */
  private final long[] slotNanos = new long[SLOT_COUNT];

  RunTracer(ModuleContext context, LocalMember local) {
    this.clock = local.platform()::nanoTime;
    this.tracer = local.tracer();
    this.group = context.require(Group.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.archives = context.require(Archives.SERVICE);
    context.subscribe(Outbox.SERVICE, this::recordSent);
    context.subscribe(
        SlotExchange.SERVICE,
        (slotIndex, _, _) -> slotNanos[(int) (slotIndex % SLOT_COUNT)] = clock.getAsLong());
    context.subscribe(Group.SERVICE, this);
  }

  private void recordSent(long senderId, long firstSequence, long sentNanos) {
    if (sentRuns.size() == MAX_PENDING_RUNS) {
      sentRuns.removeFirst();
    }
    sentRuns.add(new SentRun(senderId, firstSequence, sentNanos));
  }

  @Override
  public void onExecuted(ExecutedSlot slot) {
    if (sentRuns.isEmpty()) {
      return;
    }
    for (DeliveredRun run : slot.getRuns()) {
      for (int index = 0; index < sentRuns.size(); index++) {
        SentRun sent = sentRuns.get(index);
        if (sent.senderId() == run.sender().id()
            && sent.firstSequence() == run.getFirstSequence()) {
          sentRuns.remove(index);
          executedRuns.add(
              new ExecutedRun(
                  sent,
                  run.getLastSequence(),
                  slot.getSlotIndex(),
                  lanes.getArrivalNanos(run.block().getId()),
                  slotNanos[(int) (slot.getSlotIndex() % SLOT_COUNT)],
                  clock.getAsLong()));
          break;
        }
      }
    }
  }

  @Override
  public void onSkipped() {
    sentRuns.removeIf(it -> it.firstSequence() <= group.getLastSequence(it.senderId()));
  }

  /** Called at the end of each turn. Returns the traces of the runs that have become durable. */
  public List<StreamRecord> takeTraces() {
    if (executedRuns.isEmpty()) {
      return List.of();
    }
    long durableSlot = archives.getDurablePoint().position().slotIndex();
    List<StreamRecord> traces = new ArrayList<>();
    while (!executedRuns.isEmpty() && executedRuns.getFirst().slotIndex() <= durableSlot) {
      ExecutedRun run = executedRuns.removeFirst();
      traces.add(
          new StreamRecord.Traced(
              new RunTrace(
                  run.sent().senderId(),
                  run.sent().firstSequence(),
                  run.lastSequence(),
                  run.sent().sentNanos(),
                  run.storedNanos(),
                  run.proposedNanos(),
                  run.executedNanos(),
                  clock.getAsLong(),
                  tracer.readClockOffsetNanos())));
    }
    return traces;
  }
}
