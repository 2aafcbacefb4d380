package org.baton.protocols.order;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.baton.api.Peer;
import org.baton.protocols.TestGroup;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.RunRange;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The stack would mask a disagreement, so this runs the instances on an adversarial network. */
class ConsensusOrderTest {
  private static final int BLOCK_COUNT = 30;

  private record Header(BlockId getId, int getRunCount) implements BlockHeader {
    @Override
    public long getSenderId(int runIndex) {
      return 1;
    }

    @Override
    public long getTimestampMicros(int runIndex) {
      return 0;
    }

    @Override
    public int getByteCount(int runIndex) {
      return 1;
    }
  }

  private final Map<Peer, Instance> instances = new LinkedHashMap<>();
  private final List<Runnable> messages = new ArrayList<>();
  private final Random random = new Random();

  /** One member's module with its services. Each member has its own time. */
  private final class Instance
      implements ModuleContext, Agreement.Events, Clock, Transport, Randomness {
    final List<BlockId> output = new ArrayList<>();
    final List<Object> listeners = new ArrayList<>();
    final Map<Integer, Long> alarms = new TreeMap<>();
    final Peer self;
    final ProtocolModule module;
    @Nullable Agreement agreement;
    long nowNanos;
    long offeredCount;
    boolean isConnected = true;

    Instance(ModuleFactory factory, Roster roster, int committeeSize) {
      self = roster.getSelf();
      module =
          factory.create(
              this, roster, new Parameters(Map.of("committee_size", "" + committeeSize)));
    }

    /** Each member gets its own lane, so that competing leaders propose different values. */
    void offerBlock() {
      requireNonNull(agreement).offerBlock(new Header(new BlockId(self.id(), ++offeredCount), 1));
    }

    void advanceTime(long millis) {
      nowNanos += MILLISECONDS.toNanos(millis);
      for (int index : List.copyOf(alarms.keySet())) {
        if (alarms.getOrDefault(index, Long.MAX_VALUE) <= nowNanos) {
          alarms.remove(index);
          ((Clock.Alarm) listeners.get(index)).onAlarm();
        }
      }
    }

    @Override
    public void onAgreed(List<RunRange> runs) {
      runs.forEach(run -> output.add(run.block()));
    }

    @Override
    public void onLatencyDeclared(long latencyNanos) {}

    @Override
    public void onRestartRequired() {
      throw new AssertionError("the roles did not change");
    }

    @Override
    public void send(
        List<Peer> destinations, Listener<Transport.Receiver> listener, byte[] message) {
      for (Peer destination : destinations) {
        Instance target = requireNonNull(instances.get(destination));
        if (target.isConnected) {
          var receiver = (Transport.Receiver) target.listeners.get(listener.index());
          messages.add(() -> receiver.onMessage(self, message));
        }
      }
    }

    @Override
    public long getLastHeardNanos(Peer peer) {
      return nowNanos;
    }

    @Override
    public long getNanos() {
      return nowNanos;
    }

    @Override
    public void schedule(long deadlineNanos, Listener<Clock.Alarm> listener) {
      alarms.put(listener.index(), deadlineNanos);
    }

    @Override
    public long nextLong(long bound) {
      return random.nextLong(bound);
    }

    @Override
    public <Q> Q require(Service<Q, ?, ?> service) {
      return service.requests().cast(this);
    }

    @Override
    public <Q> void provide(Service<Q, ?, ?> service, Q provider) {
      agreement = (Agreement) provider;
    }

    @Override
    public <R> Listener<R> listen(Service<?, R, ?> service, R handler) {
      listeners.add(handler);
      return new Listener<>(1, listeners.size() - 1);
    }

    @Override
    public <N> void subscribe(Service<?, ?, N> service, N handler) {}

    @Override
    public <N> N getNotifier(Service<?, ?, N> service) {
      return service.notifications().cast(this);
    }

    @Override
    public <R> R getReplier(Service<?, R, ?> service, Listener<R> listener) {
      throw new UnsupportedOperationException();
    }
  }

  static List<ModuleFactory> listFactories() {
    return List.of(new ConsensusOrderFactory.MultiPaxos(), new ConsensusOrderFactory.Raft());
  }

  @ParameterizedTest
  @MethodSource("listFactories")
  void outputsArePrefixesOfOneSequenceUnderLossReorderingAndCompetingLeaders(
      ModuleFactory factory) {
    int leaderChangeCount = 0;
    for (int seed = 1; seed <= 500; seed++) {
      List<Instance> coordinators = startInstances(factory, seed);
      for (int step = 0; step < 1500; step++) {
        runAdversarialStep(coordinators.get(random.nextInt(3)));
      }
      int previousLength = coordinators.getFirst().output.size();
      coordinators.forEach(Instance::offerBlock);
      runWithoutFaults();

      List<BlockId> sequence = coordinators.getFirst().output;
      assertThat(sequence).as("seed %d", seed).hasSizeGreaterThan(previousLength);
      assertThat(coordinators)
          .as("seed %d", seed)
          .allSatisfy(instance -> assertThat(instance.output).isEqualTo(sequence));
      leaderChangeCount += (int) sequence.stream().map(BlockId::writerId).distinct().count() - 1;
    }
    assertThat(leaderChangeCount).isGreaterThan(500);
  }

  @ParameterizedTest
  @MethodSource("listFactories")
  void learnerThatLagsBeyondTheRetainedEntriesSkipsTheOldest(ModuleFactory factory) {
    List<Instance> coordinators = startInstances(factory, 2);
    Instance leader = coordinators.getFirst();
    Instance laggard = coordinators.getLast();
    laggard.isConnected = false;
    for (int blockIndex = 0; blockIndex < 400; blockIndex++) {
      leader.offerBlock();
      deliverMessages();
    }
    laggard.isConnected = true;
    runWithoutFaults();

    assertThat(leader.output).hasSize(400);
    assertThat(laggard.output).isEqualTo(leader.output.subList(400 - 256, 400));
  }

  private List<Instance> startInstances(ModuleFactory factory, int seed) {
    random.setSeed(seed);
    TestGroup group = TestGroup.create(5);
    group
        .voters()
        .forEach(
            voter ->
                instances.put(
                    voter, new Instance(factory, group.createRoster(voter), 3 + seed % 3)));
    instances.values().forEach(instance -> instance.module.start());
    return instances.values().stream().limit(3).toList();
  }

  private void runAdversarialStep(Instance instance) {
    int action = random.nextInt(100);
    if (action < 5 && instance.offeredCount < BLOCK_COUNT) {
      instance.offerBlock();
    } else if (action < 10 || messages.isEmpty()) {
      instance.advanceTime(random.nextInt(200));
    } else {
      int index = random.nextInt(messages.size());
      Runnable message = action < 15 ? messages.get(index) : messages.remove(index);
      if (action < 80) {
        message.run();
      }
    }
  }

  /** Runs for 10 s, which is five of the longest election timeouts. */
  private void runWithoutFaults() {
    for (int tick = 0; tick < 1000; tick++) {
      instances.values().forEach(instance -> instance.advanceTime(10));
      deliverMessages();
    }
  }

  private void deliverMessages() {
    while (!messages.isEmpty()) {
      messages.removeFirst().run();
    }
  }
}
