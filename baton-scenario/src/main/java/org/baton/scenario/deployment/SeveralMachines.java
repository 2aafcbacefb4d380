package org.baton.scenario.deployment;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.scenario.format.Action;
import org.baton.scenario.format.Event;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.format.Target;
import org.baton.scenario.network.Testbed;
import org.jspecify.annotations.Nullable;

/**
 * One of several machines that run the same file. The scenario's hosts are dealt to the machines in
 * turn. Each machine evaluates every event from what its own members report, and acts on those
 * members only. Histories use the first machine's clock.
 */
public final class SeveralMachines implements Deployment {
  private static final int READING_COUNT = 50;
  private static final Duration READING_INTERVAL = Duration.ofMillis(10);
  private static final Duration FOUNDER_POLL_INTERVAL = Duration.ofSeconds(2);
  private static final int CONNECT_TIMEOUT_MILLIS = 5000;
  private static final Duration FINISH_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration BARRIER_POLL_INTERVAL = Duration.ofMillis(200);

  /** How long the first machine still answers after all have finished, for their last readings. */
  private static final Duration LINGER = Duration.ofSeconds(3);

  /** How long a machine waits for a slower one to start, or to found the group. */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** The time from the barrier after the formation to time 0, in which every machine learns it. */
  private static final Duration START_DELAY = Duration.ofSeconds(3);

  private final Scenario scenario;
  private final ClusterOptions options;
  private final InetSocketAddress serverAddress;
  private final @Nullable DatagramSocket server;
  private ClockService.Reading reading;
  private int barrierCount;

  /** Checks that the file can run on several machines, and synchronizes with the first. */
  public SeveralMachines(Scenario scenario, ClusterOptions options)
      throws IOException, InterruptedException {
    this.scenario = scenario;
    this.options = options;
    validateScenario();
    serverAddress =
        new InetSocketAddress(
            InetAddress.getByName(options.hosts().getFirst()), options.firstPort());
    DatagramSocket socket = options.hostIndex() == 0 ? new DatagramSocket(serverAddress) : null;
    server = socket;
    if (socket != null) {
      Thread.ofPlatform()
          .name("clock-service")
          .daemon()
          .start(() -> ClockService.serveRequests(socket, options));
    }
    reading =
        takeBestReading(getStartDeadlineNanos())
            .orElseThrow(
                () ->
                    new IOException(
                        "no answer from UDP %s for %d s after the start time; every machine needs the same --hosts and --start-time"
                            .formatted(serverAddress, START_TIMEOUT.toSeconds())));
  }

  private void validateScenario() {
    int hostCount = Math.ceilDiv(scenario.members(), scenario.membersPerHost());
    require(
        hostCount >= getMachineCount(),
        "the file has " + hostCount + " hosts for " + getMachineCount() + " machines");
    require(
        !scenario.tls() || options.credentialsDirectory().isPresent(),
        "tls requires --credentials, a directory with the same files on every machine");
    require(
        scenario.network().equals(Scenario.Network.IDEAL), "the field network is not supported");
    for (Event event : scenario.events()) {
      require(
          !(event.action() instanceof Action.Partition
              || event.action() instanceof Action.SetNetwork),
          "events[" + event.index() + "] needs the emulated network of one machine");
      require(
          !(event.action() instanceof Action.Upgrade),
          "the upgrade of events[" + event.index() + "] is not supported");
      for (Target target : List.of(Target.Role.FIRST_ACTIVATED, Target.Role.DELEGATE)) {
        require(
            !event.selection().targets().contains(target),
            "the target " + target + " of events[" + event.index() + "] is known to no machine");
      }
    }
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException("on several machines, " + message);
    }
  }

  /** Returns the reading with the shortest round trip. */
  private Optional<ClockService.Reading> takeBestReading(long deadlineNanos)
      throws InterruptedException {
    List<ClockService.Reading> readings = new ArrayList<>();
    while (readings.size() < READING_COUNT && System.nanoTime() < deadlineNanos) {
      ClockService.takeReading(serverAddress, options, barrierCount).ifPresent(readings::add);
      Thread.sleep(READING_INTERVAL);
    }
    return readings.stream().min(Comparator.comparingLong(ClockService.Reading::errorNanos));
  }

  @Override
  public int getMachineIndex() {
    return options.hostIndex();
  }

  @Override
  public int getMachineCount() {
    return options.hosts().size();
  }

  @Override
  public boolean isLocal(int memberIndex) {
    return findMachine(memberIndex) == options.hostIndex();
  }

  private int findMachine(int memberIndex) {
    return memberIndex / scenario.membersPerHost() % getMachineCount();
  }

  @Override
  public Testbed openTestbed(int indexCount) {
    return index -> options.hosts().get(findMachine(index)) + ":" + getPort(index);
  }

  private int getPort(int memberIndex) {
    return options.firstPort() + 1 + memberIndex;
  }

  @Override
  public GroupIdentity prepareIdentity(Path scratchDirectory) {
    return new GroupIdentity(
        options.group(),
        options.credentialsDirectory().filter(_ -> scenario.tls()).map(Path::toAbsolutePath));
  }

  @Override
  public long getClockOffsetNanos() {
    return reading.offsetNanos();
  }

  /** Machines prepare at different speeds, and a joiner waits only 30 s for its seed. */
  @Override
  public void awaitFounder() throws IOException, InterruptedException {
    var address = new InetSocketAddress(serverAddress.getAddress(), getPort(0));
    long deadlineNanos = getStartDeadlineNanos();
    while (!isLocal(0)) {
      try (var socket = new Socket()) {
        socket.connect(address, CONNECT_TIMEOUT_MILLIS);
        return;
      } catch (IOException e) {
        if (deadlineNanos < System.nanoTime()) {
          throw new IOException(
              "member 0 did not listen on %s for %d s after the start time"
                  .formatted(address, START_TIMEOUT.toSeconds()),
              e);
        }
        Thread.sleep(FOUNDER_POLL_INTERVAL);
      }
    }
  }

  /** The first machine reaches the barrier no earlier than its wall clock allows. */
  @Override
  public long chooseStartNanos() throws IOException, InterruptedException {
    if (server != null) {
      Thread.sleep(getTimeUntilStart().minus(START_DELAY));
    }
    ClockService.Reading reply =
        awaitBarrier(getStartDeadlineNanos())
            .orElseThrow(
                () ->
                    new IOException(
                        "a machine was not ready for %d s after the start time"
                            .formatted(START_TIMEOUT.toSeconds())));
    return reply.barrierNanos() + START_DELAY.toNanos() - reading.offsetNanos();
  }

  private Duration getTimeUntilStart() {
    return Duration.between(Instant.now(), options.startTime());
  }

  private long getStartDeadlineNanos() {
    return System.nanoTime() + Math.max(getTimeUntilStart().toNanos(), 0) + START_TIMEOUT.toNanos();
  }

  /** Reaches the next barrier. Returns empty unless all machines do by {@code deadlineNanos}. */
  private Optional<ClockService.Reading> awaitBarrier(long deadlineNanos)
      throws InterruptedException {
    barrierCount++;
    while (System.nanoTime() < deadlineNanos) {
      Optional<ClockService.Reading> reply =
          ClockService.takeReading(serverAddress, options, barrierCount)
              .filter(it -> it.barrierCount() >= barrierCount);
      if (reply.isPresent()) {
        return reply;
      }
      Thread.sleep(BARRIER_POLL_INTERVAL);
    }
    return Optional.empty();
  }

  /** The bound covers the first reading's error, and any drift that a second reading shows. */
  @Override
  public Map<String, Double> finishRun() throws InterruptedException {
    awaitBarrier(System.nanoTime() + FINISH_TIMEOUT.toNanos());
    ClockService.Reading first = reading;
    Optional<ClockService.Reading> last = takeBestReading(System.nanoTime() + LINGER.toNanos() / 2);
    if (server != null) {
      Thread.sleep(LINGER);
    }
    reading = last.orElse(first);
    long driftNanos = Math.abs(reading.offsetNanos() - first.offsetNanos());
    long errorNanos = Math.max(first.errorNanos(), driftNanos + reading.errorNanos());
    // A latency is the difference of two machines' clocks, each of which has an error.
    return Map.of("clock_error_bound_ms", 2 * (double) errorNanos / 1e6);
  }

  @Override
  public void close() {
    if (server != null) {
      server.close();
    }
  }
}
