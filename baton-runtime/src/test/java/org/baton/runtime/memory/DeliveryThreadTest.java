package org.baton.runtime.memory;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DeliveryThreadTest {
  private final DeliveryThread executor =
      new DeliveryThread(Thread.ofPlatform().uncaughtExceptionHandler((_, _) -> {}).factory());

  @AfterEach
  void releaseThread() {
    executor.release();
  }

  @Test
  void losesNoWakeUpWhileItsSourceChanges() throws Exception {
    Thread thread = runTask(Thread::currentThread);
    for (int round = 0; round < 2000; round++) {
      var source = new SemaphoreSource();
      executor.setSource(source);
      assertThat(source.polls.tryAcquire(30, SECONDS)).isTrue();
      assertThat(runTask(Thread::currentThread)).isSameAs(thread);
      executor.removeSource(source);
      assertThat(runTask(executor::isCurrentThread)).isTrue();
    }
  }

  @Test
  void interruptAndExceptionOfATaskDoNotReachTheNext() throws Exception {
    executor.execute(
        () -> {
          Thread.currentThread().interrupt();
          throw new IllegalStateException("the task failed");
        });

    assertThat(runTask(Thread::interrupted)).isFalse();
  }

  @Test
  void releasedThreadEndsAndALaterTaskStartsAnother() throws Exception {
    Thread thread = runTask(Thread::currentThread);

    executor.release();

    assertThat(thread.join(Duration.ofSeconds(30))).isTrue();
    assertThat(runTask(Thread::currentThread)).isNotSameAs(thread);
  }

  private <T> T runTask(Supplier<T> task) throws Exception {
    return CompletableFuture.supplyAsync(task, executor).get(30, SECONDS);
  }

  private static final class SemaphoreSource implements DeliveryThread.Source {
    final Semaphore polls = new Semaphore(0);
    private final Semaphore wakeUps = new Semaphore(0);

    @Override
    public int poll() {
      polls.release();
      return 0;
    }

    @Override
    public void await(int wakeCount) {
      wakeUps.acquireUninterruptibly();
    }

    @Override
    public void wake() {
      wakeUps.release();
    }
  }
}
