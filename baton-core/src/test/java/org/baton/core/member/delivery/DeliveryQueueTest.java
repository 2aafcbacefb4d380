package org.baton.core.member.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.core.member.transfer.SnapshotDelay;
import org.baton.core.member.transfer.SnapshotPosition;
import org.baton.core.slot.EventSlots;
import org.baton.core.slot.SlotEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryQueueTest {
  private static final Peer SELF = new Peer(1, "self", "host", "host:1");
  private static final Peer OTHER = new Peer(2, "other", "host", "host:2");
  private static final Termination EVICTION = new Termination(Termination.Cause.EVICTED, "test");

  private final List<String> events = new ArrayList<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private Runnable onView = () -> {};

  private record EmptyMessage(long index, Peer sender, long sequence, ByteBuffer payload)
      implements Message {
    EmptyMessage(long index) {
      this(index, OTHER, index, ByteBuffer.allocate(0));
    }
  }

  private final class Recorder implements Application, DeliveryQueue.Observer {
    @Override
    public void onMessage(Message message) {
      events.add("message " + message.index());
    }

    @Override
    public void onView(View view) {
      events.add("view " + view.id());
      onView.run();
    }

    @Override
    public void restore(long index, InputStream snapshot) {
      events.add("restore " + index);
    }

    @Override
    public void onTerminated(Termination termination) {
      events.add("terminated");
    }

    @Override
    public void onJoining() {
      events.add("joining");
    }

    @Override
    public void onJoined(View view) {
      events.add("joined");
    }

    @Override
    public void onCallbackFailed(Throwable cause) {
      events.add("failed: " + cause.getMessage());
    }
  }

  private DeliveryQueue createQueue(boolean founder) {
    DeliveryQueue queue =
        new DeliveryQueue(
            SELF, new Recorder(), tasks::add, new SnapshotDelay(() -> 0), new Recorder());
    if (founder) {
      queue.skipRestore();
    }
    return queue;
  }

  /** Each slot delivers a view whose id is the slot's index. */
  private static void addSlots(DeliveryQueue queue, Peer member, long... slotIndices) {
    for (long slotIndex : slotIndices) {
      View view = new View(slotIndex, 0, List.of(member));
      queue.addSlots(
          List.of(EventSlots.createSlot(slotIndex, List.of(new SlotEvent.ViewEvent(view)))));
    }
  }

  private void finishQueue(DeliveryQueue queue) {
    queue.finish(EVICTION, () -> events.add("released"), () -> events.add("finished"));
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.poll().run();
    }
  }

  @Test
  void opensSendsBeforeTheFirstViewThatContainsSelf() {
    DeliveryQueue queue = createQueue(true);
    addSlots(queue, OTHER, 1);
    addSlots(queue, SELF, 2, 3);
    assertThat(tasks).hasSize(1);
    runTasks();

    assertThat(events).containsExactly("view 1", "joining", "view 2", "joined", "view 3");
    assertThat(queue.getConsumedSlot()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 5, 6, 8})
  void skipsExactlyTheSlotsInTheSnapshot(long snapshotSlot) {
    DeliveryQueue queue = createQueue(false);
    addSlots(queue, OTHER, 5, 6);
    assertThat(tasks).isEmpty();
    queue.restore(new SnapshotPosition(snapshotSlot, 77), InputStream.nullInputStream());
    runTasks();
    assertThat(queue.isRestored()).isTrue();
    assertThat(queue.getConsumedSlot()).isEqualTo(6);
    addSlots(queue, OTHER, 7, 8, 9);
    runTasks();

    assertThat(events.removeFirst()).isEqualTo("restore 77");
    assertThat(events)
        .isEqualTo(LongStream.rangeClosed(snapshotSlot + 1, 9).mapToObj(i -> "view " + i).toList());
  }

  @ParameterizedTest
  @ValueSource(longs = {8, 10})
  void repeatedOrSkippedIndexFailsTheMember(long index) {
    createQueue(false)
        .replay(
            application -> {
              application.restore(7, InputStream.nullInputStream());
              application.onMessage(new EmptyMessage(8));
              application.onMessage(new EmptyMessage(index));
              return index;
            },
            () -> {});

    runTasks();

    assertThat(events)
        .containsExactly(
            "restore 7", "message 8", "failed: the next message has index " + index + ", not 9");
  }

  @Test
  void snapshotTaskRunsAtTheFirstBoundaryThatIncludesMinSlot() {
    DeliveryQueue queue = createQueue(true);
    queue.runBetweenSlots(2, (_, position) -> events.add("snapshot " + position.lastIndex()));
    addSlots(queue, OTHER, 1, 2, 3);
    runTasks();

    assertThat(events).containsExactly("view 1", "view 2", "snapshot 20", "view 3");
  }

  @Test
  void deliversQueuedSlotsBeforeItReleasesBlocks() {
    DeliveryQueue queue = createQueue(true);
    addSlots(queue, OTHER, 1, 2);
    finishQueue(queue);
    runTasks();

    assertThat(events).containsExactly("view 1", "view 2", "released", "terminated", "finished");
  }

  @Test
  void stopInsideACallbackDefersTheReleaseUntilItReturns() {
    DeliveryQueue queue = createQueue(true);
    onView =
        () -> {
          queue.stop(new Termination(Termination.Cause.CLOSED, "test"));
          finishQueue(queue);
          runTasks();
          events.add("returned");
        };
    View view = new View(1, 0, List.of(OTHER));
    SlotEvent event = new SlotEvent.ViewEvent(view);
    queue.addSlots(List.of(EventSlots.createSlot(1, List.of(event, event))));
    runTasks();

    assertThat(events).containsExactly("view 1", "returned", "released", "terminated", "finished");
  }

  @Test
  void throwingCallbackSuppressesAllButOnTerminated() {
    DeliveryQueue queue = createQueue(true);
    onView =
        () -> {
          throw new IllegalStateException("defect");
        };
    addSlots(queue, OTHER, 1, 2);
    runTasks();
    finishQueue(queue);
    runTasks();

    assertThat(events)
        .containsExactly("view 1", "failed: defect", "released", "terminated", "finished");
    assertThat(queue.getConsumedSlot()).isZero();
  }

  @Test
  void joinerThatTerminatesBeforeItsRestoreGetsOnlyOnTerminated() {
    DeliveryQueue queue = createQueue(false);
    addSlots(queue, OTHER, 1);
    queue.restore(new SnapshotPosition(0, 0), InputStream.nullInputStream());
    finishQueue(queue);
    runTasks();

    assertThat(events).containsExactly("released", "terminated", "finished");
  }

  @Test
  void restoredApplicationHasConsumedTheIndexOfItsSnapshot() {
    DeliveryQueue queue = createQueue(false);
    queue.restore(new SnapshotPosition(5, 77), InputStream.nullInputStream());
    runTasks();

    assertThat(queue.getConsumedIndex()).isEqualTo(77);
  }
}
