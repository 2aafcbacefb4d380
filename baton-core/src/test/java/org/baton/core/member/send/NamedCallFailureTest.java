package org.baton.core.member.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.baton.api.NameException;
import org.baton.api.Refusal;
import org.baton.core.platform.Platform.ThreadRole;
import org.baton.core.slot.NameTable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A call for a name that throws has had no effect, or has failed the queue. */
class NamedCallFailureTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final ByteBuffer payload = ByteBuffer.allocate(1);
  private long allocatedBytesAtWakeUp;
  private Runnable onWakeUp =
      () -> allocatedBytesAtWakeUp = THREADS.getCurrentThreadAllocatedBytes();
  private final SendQueue queue =
      new SendQueue(
          7, 1 << 20, () -> 0, Runnable::run, () -> ThreadRole.OTHER, () -> onWakeUp.run());
  private final OwnedNames names = queue.getNames();

  NamedCallFailureTest() {
    queue.open();
    names.setLevel(2);
  }

  @Test
  void sendAllocatesNothingAfterItHasQueuedItsMessage() {
    assertAllocatesNothingAfterQueuing(() -> createName().send(1, payload));
  }

  @Test
  void retirementAllocatesNothingAfterItIsQueued() {
    assertAllocatesNothingAfterQueuing(() -> createName().retire());
  }

  @Test
  void openingAllocatesNothingAfterItIsQueued() {
    assertAllocatesNothingAfterQueuing(() -> names.openSender("gateway"));
  }

  @Test
  void openingThatThrowsAfterItIsQueuedFailsTheQueue() {
    var error = new OutOfMemoryError();
    OwnedName name =
        names.createName(
            "gateway",
            new OwnedName.Listener() {
              @Override
              public void onClosed(OwnedName closed, @Nullable NameException failure) {
                throw error;
              }
            });
    onWakeUp = () -> names.applyAcceptance(new NameTable(), 1);

    assertThatThrownBy(() -> names.enqueueOpening(name, null)).isSameAs(error);

    assertThatThrownBy(queue::throwIfFailed).hasCause(error);
    assertThat(queue.offer(payload)).isEqualTo(Refusal.TERMINATED.code());
  }

  @Test
  void otherRequestThatThrowsFailsTheQueue() {
    var error = new OutOfMemoryError();
    Runnable request =
        () -> {
          throw error;
        };

    assertThatThrownBy(() -> queue.runOrFail(request)).isSameAs(error);

    assertThatThrownBy(queue::throwIfFailed).hasCause(error);
  }

  private OwnedName createName() {
    return names.createName("gateway", OwnedName.Listener.NONE);
  }

  /** The wake-up is the last step of an enqueue. The first call also links and loads classes. */
  private void assertAllocatesNothingAfterQueuing(Supplier<Future<?>> call) {
    long leastBytes = Long.MAX_VALUE;
    for (int count = 0; count < 3; count++) {
      var _ = call.get();
      leastBytes =
          Math.min(leastBytes, THREADS.getCurrentThreadAllocatedBytes() - allocatedBytesAtWakeUp);
      assertThat(queue.pollRun()).isNotNull();
      assertThat(queue.pollRun()).isNull();
    }
    assertThat(leastBytes).isZero();
  }
}
