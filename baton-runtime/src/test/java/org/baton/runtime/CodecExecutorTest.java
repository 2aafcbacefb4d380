package org.baton.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import org.junit.jupiter.api.Test;

class CodecExecutorTest {
  private static final int LARGE_BYTES = 64 << 10;

  @Test
  void smallTasksAndThoseOfASingleCpuRunOnTheCaller() {
    ThreadFactory threads = Thread.ofPlatform().daemon().factory();
    var codecs = new CodecExecutor(threads, 2);

    assertThat(findThread(codecs, LARGE_BYTES)).isNotSameAs(Thread.currentThread());
    assertThat(findThread(codecs, 100)).isSameAs(Thread.currentThread());
    assertThat(findThread(new CodecExecutor(threads, 1), LARGE_BYTES))
        .isSameAs(Thread.currentThread());
    codecs.shutDown();
    assertThat(findThread(codecs, LARGE_BYTES)).isSameAs(Thread.currentThread());
  }

  @Test
  void callerTakesBackATaskThatNoThreadHasStarted() {
    var scheduled = new CompletableFuture<Void>();
    ThreadFactory delayedThreads =
        worker ->
            Thread.ofPlatform()
                .daemon()
                .unstarted(
                    () -> {
                      scheduled.join();
                      worker.run();
                    });
    var codecs = new CodecExecutor(delayedThreads, 2);
    // These tasks start the threads, and bypass the queue.
    for (int count = 0; count < CodecExecutor.THREAD_COUNT; count++) {
      codecs.execute(() -> {});
    }
    List<Thread> runners = new ArrayList<>();
    long beforeNanos = System.nanoTime();
    codecs.execute(() -> runners.add(Thread.currentThread()));

    assertThat(codecs.runOverdueTask(beforeNanos)).isPositive();
    assertThat(runners).isEmpty();
    codecs.runOverdueTask(System.nanoTime() + SECONDS.toNanos(1));

    assertThat(runners).containsExactly(Thread.currentThread());
    assertThat(codecs.getDelayNanos(System.nanoTime())).isEqualTo(Long.MAX_VALUE);
    scheduled.complete(null);
    codecs.shutDown();
  }

  private static Thread findThread(CodecExecutor codecs, int byteCount) {
    return CompletableFuture.supplyAsync(Thread::currentThread, codecs.selectExecutor(byteCount))
        .join();
  }
}
