package org.baton.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.Violation;
import org.baton.simulator.kit.ModuleVerifier;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.ModuleServices;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.RunRange;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Services that jars define. Most tests compose a failure detector that suspects nobody. */
final class OwnServiceTest {
  public interface Echo {
    Service<Echo, Results, Events> SERVICE = Service.of(Echo.class, Results.class, Events.class);

    void echo(long number, Listener<Results> listener);

    interface Results {
      void onEcho(long number);
    }

    interface Events {
      void onServed(String providerName);
    }
  }

  public interface OtherEcho {
    void echo(int number);
  }

  public interface Scores {
    void recordScore(long score);
  }

  /** A later version of {@link Scores}, whose new method has the index of the old one. */
  public interface WeightedScores extends Scores {
    void addWeight(long weight);
  }

  public interface Delay {
    Service<Delay, Service.None, Completions> SERVICE =
        Service.of(Delay.class, Service.None.class, Completions.class);

    void delay(BlockId block);

    interface Completions {
      void onDelayed(BlockId block);
    }
  }

  private static final class DelayedOrder implements ProtocolModule {
    private final List<BlockId> outstandingBlocks = new ArrayList<>();
    private final Delay delay;
    private final boolean repeatsRequests;

    DelayedOrder(ModuleContext context, boolean repeatsRequests) {
      this.repeatsRequests = repeatsRequests;
      this.delay = context.require(Delay.SERVICE);
      Agreement.Events output = context.getNotifier(Agreement.SERVICE);
      context.subscribe(
          Delay.SERVICE,
          block -> {
            outstandingBlocks.remove(block);
            output.onAgreed(List.of(RunRange.ofBlock(block)));
          });
      context.provide(
          Agreement.SERVICE,
          block -> {
            outstandingBlocks.add(block.getId());
            delay.delay(block.getId());
          });
    }

    @Override
    public void onProviderReplaced(Service<?, ?, ?> service) {
      if (repeatsRequests) {
        outstandingBlocks.forEach(delay::delay);
      }
    }
  }

  private record Factory(
      ModuleKind kind,
      String name,
      ModuleServices describeServices,
      BiFunction<ModuleContext, Roster, ProtocolModule> constructor)
      implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      return new ModuleDescription(kind, name, 32);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return constructor.apply(context, roster);
    }
  }

  /** Makes a numbered request every millisecond. */
  private static final class Caller implements ProtocolModule {
    final List<Long> replies = new ArrayList<>();

    /** The notifications without immediate repetitions, and the replacements between them. */
    final List<String> events = new ArrayList<>();

    private final Echo echo;
    private final Listener<Echo.Results> listener;
    private final Timer timer;
    private long requestCount;

    Caller(ModuleContext context) {
      echo = context.require(Echo.SERVICE);
      listener = context.listen(Echo.SERVICE, replies::add);
      timer = new Timer(context, this::start);
      context.subscribe(
          Echo.SERVICE,
          name -> {
            if (events.isEmpty() || !events.getLast().equals(name)) {
              events.add(name);
            }
          });
      context.provide(FailureDetector.SERVICE, _ -> {});
    }

    @Override
    public void start() {
      echo.echo(requestCount++, listener);
      timer.schedule(MILLISECONDS.toNanos(1));
    }

    @Override
    public void onProviderReplaced(Service<?, ?, ?> service) {
      events.add("replaced " + service);
    }
  }

  private static final ModuleKind KIND = ModuleKind.FAILURE_DETECTOR;
  private static final ProtocolModule STATELESS_MODULE = new ProtocolModule() {};

  private final List<Artifact> jars = new ArrayList<>();
  private int jarBytes = 1000;
  private final Map<Peer, Caller> latestCallers = new HashMap<>();

  @Test
  void callerGetsEachReplyOnceAndInOrderAcrossASwapAndItsRollback() {
    runWithProvider(
        (cluster, module) -> {
          List<Caller> callers = List.copyOf(latestCallers.values());

          assertCompletes(cluster, module.withProvider("Echo", addProvider(cluster, "second")));
          SwapRequest rollback = cluster.createSwap(SwapRequest.Mode.ROLLBACK, List.of());
          cluster.await(cluster.listActive().getLast().swap(rollback));
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(callers).hasSize(5).allSatisfy(OwnServiceTest::assertHasEveryReply);
          assertThat(callers)
              .allSatisfy(
                  caller ->
                      assertThat(caller.events)
                          .containsExactly(
                              "first", "replaced Echo", "second", "replaced Echo", "first"));
        });
  }

  /** The replaced caller keeps its timer for 500 ms. */
  @Test
  void callOfAReplacedCallerDoesNotReachAnotherVersionOfTheService() {
    runWithProvider(
        (cluster, module) -> {
          List<String> calls = new ArrayList<>();
          WeightedScores scorer =
              new WeightedScores() {
                @Override
                public void recordScore(long score) {
                  calls.add("recordScore " + score);
                }

                @Override
                public void addWeight(long weight) {
                  calls.add("addWeight " + weight);
                }
              };
          assertCompletes(cluster, addScoring(cluster, module, Scores.class, scorer, 1));

          assertCompletes(cluster, addScoring(cluster, module, WeightedScores.class, scorer, 2));
          cluster.runFor(Duration.ofSeconds(1));
          SwapRequest rollback = cluster.createSwap(SwapRequest.Mode.ROLLBACK, List.of());
          cluster.await(cluster.listActive().getLast().swap(rollback));
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(Set.copyOf(calls)).containsOnly("recordScore 1", "recordScore 2");
          assertThat(calls).endsWith("recordScore 1");
          assertThat(cluster.listSwapOutcomes())
              .allMatch(swap -> swap.state() == SwapRecord.State.COMPLETED);
        });
  }

  /** The group waives the approval of a paused member, which loads the jar after the commit. */
  @Test
  void requestsWaitInOrderWhileTheNewProviderLoads() {
    runWithProvider(
        (cluster, module) -> {
          var slowMember = Scripts.listOrdinary(cluster).getFirst();
          Caller caller = latestCallers.get(slowMember.getSelf());
          jarBytes = 4 << 20;
          ModuleSpec second = addProvider(cluster, "second");
          cluster.getFaults().pause(slowMember, Duration.ofMillis(1800));

          assertCompletes(cluster, module.withProvider("Echo", second));
          Scripts.awaitCondition(
              cluster,
              () -> caller.requestCount > caller.replies.size() + 1,
              Duration.ofSeconds(2));
          cluster.runFor(Duration.ofSeconds(1));

          assertHasEveryReply(caller);
          assertThat(caller.events).containsExactly("first", "replaced Echo", "second");
        });
  }

  @Test
  void missingOrIncompatibleServiceAbortsBeforeAnyInstanceExists() {
    Scripts.assertPasses(
        3,
        cluster -> {
          ModuleSpec caller = addCaller(cluster);
          var otherEcho =
              new Service<>("Echo", OtherEcho.class, Echo.Results.class, Echo.Events.class);
          ModuleSpec other =
              addJar(
                  cluster,
                  "other",
                  ModuleServices.ofProvider(otherEcho),
                  (_, _) -> STATELESS_MODULE);

          assertAborts(
              cluster, caller, "caller requires the service Echo, which no module provides");
          assertAborts(
              cluster,
              caller.withProvider("Echo", other),
              "the service Echo is incompatible: only caller has [request echo(long, Listener)],"
                  + " and only other has [request echo(int)]");
          assertAborts(cluster, other, "other is a provider of Echo, not a main module");
          assertAborts(
              cluster,
              caller.withInterceptor(other),
              "other is a provider of Echo, not an interceptor");
          assertThat(latestCallers).isEmpty();
        });
  }

  @Test
  void providerThatThrowsIsNamedAndAbortsOrIsRolledBack() {
    runWithProvider(
        (cluster, module) -> {
          var isBroken = new AtomicBoolean(true);
          Runnable check =
              () -> {
                if (isBroken.get()) {
                  throw new IllegalStateException("planted");
                }
              };
          ModuleSpec faulty = module.withProvider("Echo", addProvider(cluster, "faulty", check));
          assertAborts(cluster, faulty, "in faulty: java.lang.IllegalStateException: planted");
          isBroken.set(false);
          assertCompletes(cluster, faulty);

          isBroken.set(true);
          cluster.runFor(Duration.ofSeconds(2));

          SwapRecord rollback = cluster.listSwapOutcomes().getLast();
          assertThat(rollback.state()).isEqualTo(SwapRecord.State.ROLLED_BACK);
          assertThat(rollback.modules()).containsExactly(module);
          assertThat(rollback.reason()).contains("in faulty: ", "planted");
          assertThat(latestCallers.values()).allSatisfy(OwnServiceTest::assertHasEveryReply);
        });
  }

  @Test
  void automaticRollbackAbortsASwapThatExpectsTheFailedModule() {
    runWithProvider(
        (cluster, module) -> {
          var failure = new AtomicReference<Runnable>(() -> {});
          ModuleSpec faulty =
              module.withProvider(
                  "Echo", addProvider(cluster, "faulty", () -> failure.get().run()));
          assertCompletes(cluster, faulty);
          ModuleSpec derived = faulty.withInterceptor(addSuffixer(cluster, "a"));
          SwapRequest request =
              cluster
                  .createSwap(SwapRequest.Mode.SWAP, List.of(derived), jars.getLast())
                  .withExpectedModules(List.of(faulty));
          // The paused member keeps the trial from starting before the rollback.
          cluster
              .getFaults()
              .pause(Scripts.listOrdinary(cluster).getLast(), Duration.ofMillis(400));
          var outcome = Scripts.getLeader(cluster).swap(request);
          cluster.runFor(Duration.ofMillis(20));

          failure.set(
              () -> {
                throw new IllegalStateException("planted");
              });
          cluster.runFor(Duration.ofMillis(5));
          failure.set(() -> {});

          assertThat(cluster.await(outcome).reason()).contains("the group has replaced");
          cluster.runFor(Duration.ofSeconds(1));
          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);
        });
  }

  @Test
  void interceptorsRunInTheirOrderUntilTheyAreRemoved() {
    runWithProvider(
        (cluster, module) -> {
          List<Caller> callers = List.copyOf(latestCallers.values());
          ModuleSpec intercepted =
              module
                  .withInterceptor(addSuffixer(cluster, "a"))
                  .withInterceptor(addSuffixer(cluster, "b"));

          assertCompletes(cluster, intercepted);
          assertCompletes(cluster, intercepted.withoutComponent("a"));
          assertCompletes(cluster, module);
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(callers).allSatisfy(OwnServiceTest::assertHasEveryReply);
          assertThat(callers)
              .allSatisfy(
                  it ->
                      assertThat(it.events).containsExactly("first", "firstab", "firstb", "first"));
        });
  }

  @Test
  void interceptorWrapsABuiltInModuleButNotTheTransport() {
    Scripts.assertPasses(
        3,
        cluster -> {
          var offerCount = new AtomicInteger();
          ModuleSpec sequencer = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "sequencer");
          Consumer<ModuleContext> countOffers =
              context ->
                  context.interceptRequests(
                      Agreement.SERVICE,
                      next ->
                          (BlockHeader block) -> {
                            offerCount.incrementAndGet();
                            next.offerBlock(block);
                          });
          assertCompletes(
              cluster, sequencer.withInterceptor(addOrderInterceptor(cluster, countOffers)));
          offerCount.set(0);
          cluster.runFor(Duration.ofSeconds(1));
          assertThat(offerCount).hasPositiveValue();

          assertCompletes(cluster, sequencer);
          offerCount.set(0);
          cluster.runFor(Duration.ofSeconds(1));
          assertThat(offerCount).hasValue(0);
          assertThat(cluster.sumCounter("ordering_deadlines_missed")).isZero();

          ModuleSpec intruder =
              addOrderInterceptor(
                  cluster, it -> it.interceptRequests(Transport.SERVICE, next -> next));
          assertAborts(cluster, sequencer.withInterceptor(intruder), "cannot intercept Transport");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void verifierFailsACallerThatDoesNotRepeatItsRequests(boolean repeatsRequests) {
    var caller =
        new Factory(
            ModuleKind.TOTAL_ORDER,
            "caller",
            ModuleServices.ofMainModule(Delay.SERVICE),
            (context, _) -> new DelayedOrder(context, repeatsRequests));
    var provider =
        new Factory(
            ModuleKind.TOTAL_ORDER,
            "delay",
            ModuleServices.ofProvider(Delay.SERVICE),
            (context, _) -> provideDelay(context));

    assertThat(
            new ModuleVerifier(caller, Map.of(), List.of(provider), true)
                .verify(4, null)
                .violations())
        .map(Violation::check)
        .isEqualTo(repeatsRequests ? List.of() : List.of("no_ordering_deadlines_missed"));
  }

  private static ProtocolModule provideDelay(ModuleContext context) {
    List<BlockId> blocks = new ArrayList<>();
    Delay.Completions events = context.getNotifier(Delay.SERVICE);
    Timer timer =
        new Timer(
            context,
            () -> {
              blocks.forEach(events::onDelayed);
              blocks.clear();
            });
    context.provide(
        Delay.SERVICE,
        block -> {
          blocks.add(block);
          timer.scheduleIfIdle(MILLISECONDS.toNanos(5));
        });
    return STATELESS_MODULE;
  }

  private void runWithProvider(BiConsumer<Cluster, ModuleSpec> script) {
    Scripts.assertPasses(
        5,
        cluster -> {
          ModuleSpec module =
              addCaller(cluster).withProvider("Echo", addProvider(cluster, "first"));
          assertCompletes(cluster, module);
          script.accept(cluster, module);
        });
  }

  private static void assertHasEveryReply(Caller caller) {
    assertThat(caller.replies)
        .hasSizeGreaterThan(500)
        .isEqualTo(LongStream.range(0, caller.requestCount).boxed().toList());
  }

  private ModuleSpec addCaller(Cluster cluster) {
    return addJar(
        cluster,
        "caller",
        ModuleServices.ofMainModule(Echo.SERVICE),
        (context, roster) ->
            latestCallers.compute(roster.getSelf(), (_, _) -> new Caller(context)));
  }

  private ModuleSpec addProvider(Cluster cluster, String name) {
    return addProvider(cluster, name, () -> {});
  }

  private ModuleSpec addProvider(Cluster cluster, String name, Runnable onRequest) {
    return addJar(
        cluster,
        name,
        ModuleServices.ofProvider(Echo.SERVICE),
        (context, _) -> {
          Echo.Events events = context.getNotifier(Echo.SERVICE);
          context.provide(
              Echo.SERVICE,
              (number, listener) -> {
                onRequest.run();
                context.getReplier(Echo.SERVICE, listener).onEcho(number);
                events.onServed(name);
              });
          return STATELESS_MODULE;
        });
  }

  /** Adds {@code scorer}, and a provider of Echo that sends it {@code score} from a timer. */
  private <T extends Scores> ModuleSpec addScoring(
      Cluster cluster, ModuleSpec module, Class<T> version, T scorer, long score) {
    var service = new Service<>("Scores", version, Service.None.class, Service.None.class);
    ModuleSpec caller =
        addJar(
            cluster,
            "scored-echo",
            ModuleServices.ofProvider(Echo.SERVICE, service),
            (context, _) -> {
              context.provide(Echo.SERVICE, (_, _) -> {});
              Scores scores = context.require(service);
              return new ProtocolModule() {
                private final Timer timer = new Timer(context, this::start);

                @Override
                public void start() {
                  scores.recordScore(score);
                  timer.schedule(MILLISECONDS.toNanos(50));
                }
              };
            });
    ModuleSpec provider =
        addJar(
            cluster,
            "scorer",
            ModuleServices.ofProvider(service),
            (context, _) -> {
              context.provide(service, scorer);
              return STATELESS_MODULE;
            });
    return module.withProvider("Echo", caller).withProvider("Scores", provider);
  }

  /** Passes requests on, and appends {@code name} to each notification. */
  private ModuleSpec addSuffixer(Cluster cluster, String name) {
    return addJar(
        cluster,
        name,
        ModuleServices.ofInterceptor(Echo.SERVICE),
        (context, _) -> {
          context.interceptRequests(Echo.SERVICE, next -> next);
          context.interceptNotifications(Echo.SERVICE, next -> text -> next.onServed(text + name));
          return STATELESS_MODULE;
        });
  }

  private ModuleSpec addOrderInterceptor(Cluster cluster, Consumer<ModuleContext> declare) {
    return addJar(
        cluster,
        new Factory(
            ModuleKind.TOTAL_ORDER,
            "interceptor",
            ModuleServices.ofInterceptor(),
            (context, _) -> {
              declare.accept(context);
              return STATELESS_MODULE;
            }));
  }

  private ModuleSpec addJar(
      Cluster cluster,
      String name,
      ModuleServices services,
      BiFunction<ModuleContext, Roster, ProtocolModule> constructor) {
    return addJar(cluster, new Factory(KIND, name, services, constructor));
  }

  private ModuleSpec addJar(Cluster cluster, Factory factory) {
    jars.add(cluster.getCatalog().createJar(List.of(factory), jarBytes));
    return jars.getLast().selectModule(factory.kind(), factory.name());
  }

  /** Returns once every member has switched. */
  private void assertCompletes(Cluster cluster, ModuleSpec module) {
    SwapRecord swap = Scripts.swap(cluster, module, jars.toArray(Artifact[]::new));
    assertThat(swap.state()).as(swap.reason()).isEqualTo(SwapRecord.State.COMPLETED);
    cluster.runFor(Duration.ofMillis(50));
  }

  private void assertAborts(Cluster cluster, ModuleSpec module, String expectedReason) {
    SwapRecord swap = Scripts.swap(cluster, module, jars.toArray(Artifact[]::new));
    assertThat(swap.state()).isEqualTo(SwapRecord.State.ABORTED);
    assertThat(swap.reason()).contains(expectedReason);
  }
}
