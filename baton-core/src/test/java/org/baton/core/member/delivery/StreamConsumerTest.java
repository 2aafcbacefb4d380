package org.baton.core.member.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.core.member.history.CatchUpPort;
import org.baton.core.member.history.HistoryFeed;
import org.baton.core.member.history.MemoryHistory;
import org.baton.core.member.history.SpoolWriter;
import org.baton.core.member.send.BarrierSequence;
import org.baton.core.member.send.SendQueue;
import org.baton.core.member.transfer.SnapshotDelay;
import org.baton.core.member.transfer.SnapshotPosition;
import org.baton.core.memory.InProcessNode;
import org.baton.core.platform.Platform;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.EventSlots;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.slot.SenderNames;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.Lineage;
import org.baton.core.state.SoleVoters;
import org.baton.core.state.ViewRecord;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.junit.jupiter.api.Test;

class StreamConsumerTest implements DeliveryQueue.Observer {
  private static final Peer SELF = new Peer(1, "self", "host", "host:1");
  private static final MemberConfig CONFIG =
      MemberConfig.builder("group", SELF.address()).memoryOnly().disableSecurity().build();

  private static final EpochStart START = EpochStart.found(SELF, CONFIG.modules());

  private final DeliveryQueue queue =
      new DeliveryQueue(SELF, _ -> {}, Runnable::run, new SnapshotDelay(() -> 0), this);

  private final SendQueue sends =
      new SendQueue(
          SELF.id(), 1000, () -> 0, Runnable::run, () -> Platform.ThreadRole.OTHER, () -> {});

  @Test
  void sendsInAGapAreAcceptedOnlyOnceTheGapIsDurable() {
    StreamConsumer consumer = createEnteredConsumer(_ -> {});
    sends.open();
    for (int count = 0; count < 2; count++) {
      sends.offer(ByteBuffer.allocate(1));
      sends.pollRun();
    }

    consumer.accept(createGap(9), 0);
    consumer.accept(new StreamRecord.Durable(8, 0), 0);
    consumer.endBatch();
    assertThat(consumer.getExecutedPosition().slotIndex()).isEqualTo(9);
    assertThat(sends.getAcceptedSequence()).isZero();
    assertThat(queue.getBacklog().findGap()).isEmpty();

    consumer.accept(new StreamRecord.Durable(9, 0), 0);
    consumer.endBatch();
    assertThat(sends.getAcceptedSequence()).isOne();
    assertThat(queue.getBacklog().findGap())
        .contains(new CatchUpPort.Gap(ArchivePosition.ORIGIN, 7));
  }

  @Test
  void gapThatTheMemberHasExecutedIsIgnored() {
    StreamConsumer consumer = createEnteredConsumer(_ -> {});
    acceptDurableSlot(consumer, Optional.empty());

    consumer.accept(createGap(1), 0);
    consumer.accept(new StreamRecord.Durable(1, 0), 0);
    consumer.endBatch();

    assertThat(queue.getConsumedSlot()).isOne();
    assertThat(queue.getBacklog().hasGap()).isFalse();
  }

  @Test
  void slotsOfAProvisionalGenerationLeaveNoGap() {
    var record =
        new ViewRecord(
            1,
            new ViewRecord.Version(2, 1),
            1,
            List.of(),
            List.of(),
            List.of(),
            Lineage.UNRECORDED,
            SoleVoters.NONE);
    var provisional =
        new GroupState(
            START.state().membership(),
            START.state().deployment(),
            Optional.of(Durability.createProvisional(3, Optional.empty(), record)));
    StreamConsumer consumer = createEnteredConsumer(_ -> {});

    consumer.accept(
        new StreamRecord.Skipped(
            new ArchivePosition(9, 0),
            7,
            START,
            provisional,
            Map.of(),
            Optional.empty(),
            0,
            SenderNames.NONE),
        0);
    consumer.accept(new StreamRecord.Durable(9, 0), 0);
    consumer.endBatch();

    assertThat(queue.getBacklog().findGap()).isEmpty();
    assertThat(queue.getConsumedSlot()).isEqualTo(9);
  }

  @Test
  void droppedSlotWithoutACallbackLeavesNoGap() {
    var backlog = new SlotBacklog(SELF, () -> {});
    backlog.setPosition(new SnapshotPosition(0, 0));
    backlog.addSlots(
        List.of(new ExecutedSlot(1, 1, 0, 0, List.of(), List.of(), List.of(), List.of(), true)));

    backlog.dropSlots(1);

    assertThat(backlog.hasGap()).isFalse();
    assertThat(backlog.skipEmptySlots(Long.MAX_VALUE).slotIndex()).isOne();
  }

  /** The gap has five messages, of which one is this member's. */
  private static StreamRecord createGap(long lastSlot) {
    return new StreamRecord.Skipped(
        new ArchivePosition(lastSlot, 5),
        Math.min(lastSlot, 7),
        START,
        START.state(),
        Map.of(SELF.id(), 1L),
        Optional.empty(),
        0,
        SenderNames.NONE);
  }

  /** On a follower, the protocol thread can terminate before the node thread ends its batch. */
  @Test
  void durableSlotsAreDeliveredIfTheTerminationPrecedesTheEndOfTheBatch() {
    List<Long> finalSlots = new ArrayList<>();

    closeAfterOneSlot(
            Optional.empty(),
            cause -> queue.finish(cause, () -> {}, () -> finalSlots.add(queue.getConsumedSlot())))
        .endBatch();

    assertThat(finalSlots).containsExactly(1L);
  }

  /** The status is published just before the batch ends, and no callback may precede it. */
  @Test
  void departureDeliversNoStateChangeBeforeTheEndOfTheBatch() {
    var change = new StreamRecord.NextState(START.state(), Map.of());
    StreamConsumer consumer = closeAfterOneSlot(Optional.of(change), _ -> {});
    assertThat(queue.getConsumedSlot()).isZero();

    consumer.endBatch();

    assertThat(queue.getConsumedSlot()).isOne();
  }

  @Test
  void nodeThreadDeliversNoStateChangeThatTheProtocolThreadHasNotPublished() {
    StreamConsumer consumer = createEnteredConsumer(_ -> {});
    consumer.endBatch();
    acceptDurableSlot(consumer, Optional.of(new StreamRecord.NextState(START.state(), Map.of())));

    assertSlotWaitsForTheProtocolThread(consumer);
  }

  @Test
  void nodeThreadDeliversNoSlotBeforeTheAdmissionIsPublished() {
    StreamConsumer consumer = createEnteredConsumer(_ -> {});
    acceptDurableSlot(consumer, Optional.empty());

    assertSlotWaitsForTheProtocolThread(consumer);
  }

  private void assertSlotWaitsForTheProtocolThread(StreamConsumer consumer) {
    consumer.endBatchWithoutModules();
    assertThat(queue.getConsumedSlot()).isZero();

    consumer.endBatch();
    assertThat(queue.getConsumedSlot()).isOne();
  }

  private StreamConsumer closeAfterOneSlot(
      Optional<StreamRecord.StateChange> change, Consumer<Termination> terminator) {
    StreamConsumer consumer = createEnteredConsumer(terminator);
    consumer.endBatch();
    acceptDurableSlot(consumer, change);
    consumer.accept(new StreamRecord.Closed(List.of(), "test"), 0);
    return consumer;
  }

  private static void acceptDurableSlot(
      StreamConsumer consumer, Optional<StreamRecord.StateChange> change) {
    consumer.accept(new StreamRecord.Executed(EventSlots.createSlot(1, List.of()), change), 0);
    consumer.accept(new StreamRecord.Durable(1, 0), 0);
  }

  private StreamConsumer createEnteredConsumer(Consumer<Termination> terminator) {
    queue.skipRestore();
    var local = new LocalMember(SELF, CONFIG, false, createClockStub(), new Counters());
    var consumer =
        new StreamConsumer(
            local,
            new DurableOutput(
                local.platform(),
                sends,
                queue,
                new StatusPublisher(),
                new MemoryHistory(local, () -> false),
                new SpoolWriter(
                    local,
                    () -> false,
                    () -> fail("only a delegate reads its report"),
                    () -> InProcessNode.attachPrivately(SELF.id())),
                new HistoryFeed(local, new BarrierSequence())),
            _ -> {},
            terminator,
            _ -> {});
    consumer.setNodeId(SELF.id());
    consumer.accept(new StreamRecord.Entered(START), 0);
    return consumer;
  }

  private static Platform createClockStub() {
    return (Platform)
        Proxy.newProxyInstance(
            Platform.class.getClassLoader(), new Class<?>[] {Platform.class}, (_, _, _) -> 0L);
  }

  @Override
  public void onJoining() {}

  @Override
  public void onJoined(View view) {}

  @Override
  public void onCallbackFailed(Throwable cause) {
    throw new AssertionError(cause);
  }
}
