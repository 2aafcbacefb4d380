package org.baton.core.member.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import org.baton.api.Refusal;
import org.baton.core.block.SealedRun;
import org.baton.core.platform.Platform.ThreadRole;
import org.junit.jupiter.api.Test;

/** A full stack interrupts a send at any call, as a full heap does at any allocation. */
class SendOverflowTest {
  private final ByteBuffer payload = ByteBuffer.allocate(1);

  @Test
  void sendThatOverflowsTheStackHasNoEffectOrFailsTheQueue() {
    for (int wakeUpDepth = 0; wakeUpDepth < 2000; wakeUpDepth += 100) {
      SendQueue queue = createQueue(wakeUpDepth);
      // Initializes every class of a send, which a full stack would make unusable.
      var _ = queue.multicast(payload);
      assertThat(countMessages(queue)).isOne();

      sendOnFullStack(queue);
      long sequence = queue.offer(payload);

      if (catchThrowable(queue::throwIfFailed) == null) {
        assertThat(sequence).isEqualTo(3);
        assertThat(countMessages(queue)).isEqualTo(2);
      } else {
        assertThat(sequence).isEqualTo(Refusal.TERMINATED.code());
        assertThat(countMessages(queue)).isZero();
      }
    }
  }

  /** Repeats the send with one more free frame each time, until it returns. */
  @SuppressWarnings("InfiniteRecursion")
  private void sendOnFullStack(SendQueue queue) {
    try {
      sendOnFullStack(queue);
    } catch (StackOverflowError _) {
      var _ = queue.multicast(payload);
    }
  }

  private static SendQueue createQueue(int wakeUpDepth) {
    var queue =
        new SendQueue(
            7,
            1 << 20,
            () -> 0,
            Runnable::run,
            () -> ThreadRole.OTHER,
            () -> useStack(wakeUpDepth));
    queue.open();
    return queue;
  }

  private static void useStack(int frameCount) {
    if (frameCount > 0) {
      useStack(frameCount - 1);
    }
  }

  private static int countMessages(SendQueue queue) {
    int messageCount = 0;
    for (SealedRun run = queue.pollRun(); run != null; run = queue.pollRun()) {
      messageCount += run.getMessageCount();
    }
    return messageCount;
  }
}
