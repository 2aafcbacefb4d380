package org.baton.core.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.api.View;
import org.baton.core.delivery.EpochStart;
import org.baton.core.delivery.EventSlots;
import org.baton.core.node.StreamRecord;
import org.baton.core.platform.Platform;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.transfer.SnapshotDelay;
import org.junit.jupiter.api.Test;

class StreamConsumerTest implements DeliveryQueue.Observer {
  private static final Peer SELF = new Peer(1, "self", "host", "host:1");
  private static final MemberConfig CONFIG =
      MemberConfig.builder("group", SELF.address()).memoryOnly().disableSecurity().build();

  /** On a follower, the protocol thread can terminate before the node thread ends its batch. */
  @Test
  void durableSlotsAreDeliveredIfTheTerminationPrecedesTheEndOfTheBatch() {
    var queue = new DeliveryQueue(SELF, _ -> {}, Runnable::run, new SnapshotDelay(() -> 0), this);
    queue.skipRestore();
    var sends =
        new SendQueue(
            SELF.id(), 1000, () -> 0, Runnable::run, () -> Platform.ThreadRole.OTHER, () -> {});
    List<Long> finalSlots = new ArrayList<>();
    var consumer =
        new StreamConsumer(
            new LocalMember(SELF, CONFIG, false, createClockStub(), new Counters()),
            new DurableOutput(() -> 0, sends, queue, new StatusPublisher()),
            _ -> {},
            cause -> queue.finish(cause, () -> {}, () -> finalSlots.add(queue.getConsumedSlot())),
            _ -> {});
    consumer.setNodeId(SELF.id());

    consumer.accept(new StreamRecord.Entered(EpochStart.found(SELF, CONFIG.modules())), 0);
    consumer.accept(
        new StreamRecord.Executed(EventSlots.createSlot(1, List.of()), Optional.empty()), 0);
    consumer.accept(new StreamRecord.Durable(1, 0), 0);
    consumer.accept(new StreamRecord.Closed(List.of(), "test"), 0);
    consumer.endBatch();

    assertThat(finalSlots).containsExactly(1L);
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
