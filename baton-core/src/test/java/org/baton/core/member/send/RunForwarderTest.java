package org.baton.core.member.send;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.baton.core.platform.Platform.ThreadRole;
import org.baton.core.timing.Crowding;
import org.junit.jupiter.api.Test;

class RunForwarderTest {
  private final SendQueue queue =
      new SendQueue(7, 1 << 20, () -> 0, Runnable::run, () -> ThreadRole.OTHER, () -> {});
  private final List<Long> firstSequences = new ArrayList<>();
  private boolean isRingFull;
  private final RunForwarder forwarder =
      new RunForwarder(
          queue,
          run -> !isRingFull && firstSequences.add(run.getFirstSequence()),
          Crowding.NONE,
          0);

  private long sendAndForward(long term) {
    queue.open();
    queue.offer(ByteBuffer.allocate(1));
    return forwarder.forwardRuns(term, 0, 0);
  }

  @Test
  void retriesARunThatTheRingRefused() {
    isRingFull = true;
    assertThat(sendAndForward(1)).isLessThan(MILLISECONDS.toNanos(10));
    isRingFull = false;

    assertThat(sendAndForward(1)).isEqualTo(Long.MAX_VALUE);
    assertThat(firstSequences).containsExactly(1L, 2L);
  }

  @Test
  void repeatsUnacceptedRunsInANewTerm() {
    sendAndForward(1);
    sendAndForward(1);
    queue.acceptUpTo(1, 1, 1);
    sendAndForward(2);

    assertThat(firstSequences).containsExactly(1L, 2L, 2L, 3L);
  }

  @Test
  void needsWakeUpsAgainOnceBusySlotsStop() {
    long slotNanos = MILLISECONDS.toNanos(5);
    long timeoutNanos = forwarder.forwardRuns(1, 1000, slotNanos);
    assertThat(forwarder.isPollScheduled()).isTrue();
    assertThat(timeoutNanos).isEqualTo(2 * slotNanos);

    forwarder.forwardRuns(1, 1000, slotNanos + timeoutNanos);
    assertThat(forwarder.isPollScheduled()).isFalse();
  }
}
