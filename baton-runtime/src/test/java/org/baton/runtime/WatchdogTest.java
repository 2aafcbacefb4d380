package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Selector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.baton.core.stack.ModuleIdentity;
import org.baton.core.stack.ServiceStack;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Service;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class WatchdogTest {
  private static final Service<Runnable, Service.None, Service.None> SERVICE =
      Service.of(Runnable.class, Service.None.class, Service.None.class);

  /** A constant clock disables the stack's own limit on handler time. */
  private LongSupplier clock = () -> 0;

  private final ServiceStack stack = new ServiceStack(() -> clock.getAsLong());
  private final List<Throwable> faults = new CopyOnWriteArrayList<>();
  private final Watchdog watchdog =
      new Watchdog(stack.getGuard(), Thread.ofPlatform(), this::runStack, faults::add);
  private long lastModuleId;

  private void runStack() {
    stack.runPending();
    while (faults.isEmpty() && stack.getMaxSleepNanos() < Long.MAX_VALUE) {
      LockSupport.parkNanos(stack.getMaxSleepNanos());
      stack.endExtendedSuspension();
      stack.runPending();
    }
  }

  /** Launches a supervised module that runs {@code handler} {@code callCount} times. */
  private void launchModule(int callCount, Runnable handler) {
    stack.declareSwappable(SERVICE);
    stack.launch(
        new ModuleIdentity(++lastModuleId, "module-" + lastModuleId),
        SERVICE,
        context -> {
          context.provide(SERVICE, handler);
          Runnable self = context.require(SERVICE);
          return new ProtocolModule() {
            @Override
            public void start() {
              IntStream.range(0, callCount).forEach(_ -> self.run());
            }
          };
        },
        faults::add);
  }

  @Test
  void stuckHandlerIsInterruptedAndRemovedByANewThread() {
    CompletableFuture<Void> interrupted = new CompletableFuture<>();
    launchModule(
        2,
        () -> {
          while (!Thread.interrupted()) {
            LockSupport.park();
          }
          interrupted.complete(null);
        });
    watchdog.run();

    interrupted.join();
    assertThat(watchdog.getAbandonedThreadCount()).isEqualTo(1);
    assertThat(faults).singleElement().asString().contains("did not return");
  }

  @Test
  void exceptionOfTheProtocolThreadGoesToTheTerminatorUntilThatReturns() {
    var failure = new OutOfMemoryError("planted");
    new Watchdog(
            stack.getGuard(),
            Thread.ofPlatform(),
            () -> {
              throw failure;
            },
            cause -> {
              faults.add(cause);
              if (faults.size() < 3) {
                throw new OutOfMemoryError("the heap is still full");
              }
            })
        .run();

    assertThat(faults).containsExactly(failure, failure, failure);
  }

  @Test
  void consecutiveShortHandlersDoNotAddUp() {
    int callCount = 80;
    AtomicInteger completedCount = new AtomicInteger();
    launchModule(
        callCount,
        () -> {
          spinFor(Watchdog.TICK.toNanos() / 5);
          completedCount.incrementAndGet();
        });
    watchdog.run();

    assertThat(completedCount).hasValue(callCount);
    assertThat(faults).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockingOrLongHandlersAddUpInTheStack(boolean blocks) {
    long tickNanos = Watchdog.TICK.toNanos();
    clock = System::nanoTime;
    launchModule(
        100, blocks ? () -> LockSupport.parkNanos(tickNanos / 2) : () -> spinFor(5 * tickNanos));

    watchdog.run();

    assertThat(faults).singleElement().asString().contains("stalled the protocol thread");
  }

  /** Otherwise each stuck module would add its timeout to the removal of a crashed member. */
  @Test
  void abandonedHandlerSuspendsTheOtherModules() {
    clock = System::nanoTime;
    launchModule(100, LockSupport::park);
    watchdog.run();
    clock = () -> 0;
    AtomicInteger callCount = new AtomicInteger();

    launchModule(1, callCount::incrementAndGet);
    watchdog.run();

    assertThat(watchdog.getAbandonedThreadCount()).isOne();
    assertThat(callCount).hasValue(0);
  }

  @Test
  void blockingSystemCallCountsInFull() throws IOException {
    AtomicInteger tickCount = new AtomicInteger();
    watchdog.replaceThreadWhen(() -> tickCount.incrementAndGet() < 0, Runnable::run);
    try (Selector selector = Selector.open()) {
      launchModule(
          1,
          () -> {
            tickCount.set(0);
            try {
              selector.select();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
      watchdog.run();
    }

    assertThat(faults).singleElement().asString().contains("did not return");
    assertThat(tickCount).hasValueLessThan(5 * (int) Watchdog.MAX_HANDLER_TICKS);
  }

  private static void spinFor(long durationNanos) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < durationNanos) {
      Thread.onSpinWait();
    }
  }
}
