package org.baton.simulator.kit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.Violation;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.RunRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

final class ModuleVerifierTest {
  /** A seed with a small group, which is cheap to simulate. */
  private static final long SEED = 4;

  static List<String> listBuiltInNames() {
    return ModuleCatalog.getBuiltInFactories().stream().map(it -> it.describe().name()).toList();
  }

  @ParameterizedTest
  @MethodSource("listBuiltInNames")
  void passesEveryBuiltInModule(String name) {
    Outcome outcome =
        new ModuleVerifier(FaultyModule.findBuiltIn(name), Map.of()).verify(SEED, null);
    assertThat(outcome.violations()).isEmpty();
    assertThat(outcome.totals().get("checks", "healthy_periods")).isPositive();
  }

  @Test
  void lastDefaultSeedReachesTheRelays() {
    Outcome outcome =
        new ModuleVerifier(FaultyModule.findBuiltIn("sequencer"), Map.of()).verify(20, null);
    assertThat(outcome.violations()).isEmpty();
    assertThat(outcome.totals().get("protocol", "slots_relayed")).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void failsAModuleThatMisbehavesAtOnce(FaultyModule faulty) {
    assertThat(findBrokenContract(faulty, Map.of()))
        .isIn(listExpectedChecks(faulty, "swap_completes", "no_rollback"));
  }

  @ParameterizedTest
  @EnumSource
  void failsAModuleThatMisbehavesAfterItsTrial(FaultyModule faulty) {
    assertThat(findBrokenContract(faulty, Map.of(FaultyModule.ONSET_PARAMETER, "2000")))
        .isIn(listExpectedChecks(faulty, "no_rollback", "no_runs_resent"));
  }

  @Test
  void failsAnOrderModuleThatIsSlow() {
    assertThat(
            findBrokenContract(
                FaultyModule.findBuiltIn("sequencer"), Map.of("interval_us", "100000")))
        .isIn("bounded_latency", "no_runs_resent");
  }

  @Test
  void failsAModuleThatThrowsAfterThousandsOfBlocks() {
    ModuleFactory factory =
        new ModuleFactory() {
          @Override
          public ModuleDescription describe() {
            return new ModuleDescription(ModuleKind.TOTAL_ORDER, "late", 1000);
          }

          @Override
          public ProtocolModule create(
              ModuleContext context, Roster roster, Parameters parameters) {
            Agreement.Events output = context.getNotifier(Agreement.SERVICE);
            AtomicInteger blockCount = new AtomicInteger();
            context.provide(
                Agreement.SERVICE,
                block -> {
                  Objects.checkIndex(blockCount.getAndIncrement(), 4096);
                  output.onAgreed(List.of(RunRange.ofBlock(block.getId())));
                });
            return new ProtocolModule() {};
          }
        };

    assertThat(findBrokenContract(factory, Map.of())).isEqualTo("no_rollback");
  }

  @Test
  void failsAModuleWithStaticState() {
    AtomicInteger instanceCount = new AtomicInteger();
    ModuleFactory factory =
        createFactory(
            () -> Map.of("hold_us", Integer.toString(3000 + instanceCount.incrementAndGet())));
    assertThat(findBrokenContract(factory, Map.of())).isEqualTo("determinism");
  }

  @Test
  void survivesAHandlerThatIgnoresInterrupts() {
    CompletableFuture<Void> endOfTest = new CompletableFuture<>();
    ModuleFactory factory =
        createFactory(
            () -> {
              endOfTest.join();
              return Map.of();
            });
    assertThat(findBrokenContract(factory, Map.of())).isEqualTo(HandlerWatchdog.CHECK);
    endOfTest.complete(null);
  }

  /** A class loader or a logger takes such locks, and their owner may have to wait for a core. */
  @Test
  void passesAHandlerThatWaitsForALockOfAnotherThread() throws Exception {
    ReentrantLock lock = new ReentrantLock();
    ModuleFactory factory =
        createFactory(
            () -> {
              lock.lock();
              try {
                return Map.of();
              } finally {
                lock.unlock();
              }
            });
    FutureTask<Outcome> verification =
        new FutureTask<>(() -> new ModuleVerifier(factory, Map.of()).verify(SEED, null));
    lock.lock();
    try {
      Thread.ofPlatform().start(verification);
      while (!lock.hasQueuedThreads() && !verification.isDone()) {
        Thread.sleep(10);
      }
      assertThat(lock.hasQueuedThreads()).isTrue();
      Thread.sleep(500);
    } finally {
      lock.unlock();
    }
    assertThat(verification.get().violations()).isEmpty();
  }

  /** The stack cannot notice a silent detector, so only the kit's own check can. */
  private static List<String> listExpectedChecks(FaultyModule faulty, String... stackChecks) {
    return faulty == FaultyModule.SUSPECTS_NO_ONE
        ? List.of("detector_completeness")
        : List.of(stackChecks);
  }

  private static String findBrokenContract(ModuleFactory factory, Map<String, String> parameters) {
    List<Violation> violations =
        new ModuleVerifier(factory, parameters).verify(SEED, null).violations();
    assertThat(violations).hasSize(1);
    return violations.getFirst().check();
  }

  /** Returns an order module whose constructor gets its parameters from {@code parameterSource}. */
  private static ModuleFactory createFactory(Supplier<Map<String, String>> parameterSource) {
    ModuleFactory builtIn = FaultyModule.findBuiltIn("timestamp-merge");
    return new ForwardingFactory(builtIn) {
      @Override
      public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
        return builtIn.create(context, roster, new Parameters(parameterSource.get()));
      }
    };
  }
}
