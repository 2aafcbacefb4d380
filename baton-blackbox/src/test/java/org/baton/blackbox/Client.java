package org.baton.blackbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.baton.api.Artifact;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.MessageId;
import org.baton.api.Resolution;
import org.baton.api.Termination;
import org.baton.blackbox.Event.Accepted;
import org.baton.blackbox.Event.Anomaly;
import org.baton.blackbox.Event.Delivered;
import org.baton.blackbox.Event.Finished;
import org.baton.blackbox.Event.Refused;
import org.baton.blackbox.Event.Resolved;
import org.baton.blackbox.Event.Sent;
import org.baton.blackbox.Event.Settled;
import org.baton.blackbox.Event.Started;
import org.baton.blackbox.Event.Terminated;
import org.baton.blackbox.Event.TimedOut;
import org.baton.blackbox.Event.Unknown;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * One member process. It sends, swaps and rejoins until the run ends.
 *
 * <p>The run ends without a common clock. A client whose time is up, or that delivers a final
 * message, stops its requests and sends its own final message. It has finished when it has
 * delivered the final message of every member of its view.
 */
@Command(name = "client", description = "Runs one member under load, and records it.")
final class Client implements Callable<Integer> {
  static final String GROUP = "blackbox";
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** The lines that a driver writes to standard input. */
  enum Instruction {
    SWAP,
    LEAVE,
    REPORT_ACCEPTED,
    FINISH
  }

  @Option(names = "--index", required = true, description = "Its index in --addresses.")
  int index;

  @Option(names = "--addresses", required = true, split = ",", description = "HOST:PORT,...")
  List<String> addresses;

  @Option(names = "--credentials", required = true, description = "For the group 'blackbox'.")
  Path credentialsDirectory;

  @Option(names = "--data", description = "The data directory. Default: memory only.")
  Path dataDirectory;

  @Option(names = "--output", required = true, description = "The directory for the records.")
  Path outputDirectory;

  @Option(names = "--seconds", description = "When to end the run. Default: 120.")
  int seconds = 120;

  @Option(names = "--rate", description = "Messages per second from this client. Default: 200.")
  int rate = 200;

  @Option(names = "--seed", description = "Selects the swaps. Default: 1.")
  long seed = 1;

  @Option(
      names = "--swap-interval",
      description = "Mean milliseconds between the swap requests of all clients. Default: 2000.")
  int swapIntervalMillis = 2000;

  @Option(names = "--join", description = "Join even with index 0, which otherwise calls found.")
  boolean join;

  @Option(names = "--jar", description = "The jar of examples/chain-order, to swap it in too.")
  Path moduleJar;

  @Option(names = "--driven", hidden = true)
  boolean driven;

  private final Queue<Instruction> instructions = new ConcurrentLinkedQueue<>();
  private final Set<MessageId> unresolvedIds = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean reportAccepted = new AtomicBoolean();
  private Random random;
  private SwapRequests swapRequests;
  private long endMillis;

  @Override
  public Integer call() throws IOException {
    if (index < 0 || index >= addresses.size() || rate <= 0) {
      throw new IllegalArgumentException(
          "--index "
              + index
              + " must be an index of --addresses, and --rate "
              + rate
              + " positive");
    }
    if (swapIntervalMillis <= 0) {
      throw new IllegalArgumentException(
          "--swap-interval " + swapIntervalMillis + " must be positive");
    }
    random = new Random(seed * addresses.size() + index);
    swapRequests =
        new SwapRequests(
            random, moduleJar == null ? null : new Artifact(Files.readAllBytes(moduleJar)));
    endMillis = Entry.readClock() + seconds * 1000L;
    if (driven) {
      Thread.ofPlatform().daemon().start(this::readInstructions);
    }
    // The last accepted message of a killed predecessor, and those that it may have sent next.
    Recorder.findLastAcceptance(outputDirectory, "client" + index)
        .map(Accepted::id)
        .ifPresent(
            id ->
                LongStream.range(0, 20)
                    .forEach(
                        offset ->
                            unresolvedIds.add(
                                new MessageId(id.senderId(), id.sequence() + offset))));
    Event outcome = runIncarnation(index == 0 && !join);
    while (outcome instanceof Terminated(Termination termination)
        && termination.cause() != Termination.Cause.FAILED) {
      outcome = runIncarnation(false);
    }
    System.err.println("client " + index + ": " + outcome);
    // The others may still need this member to finish. A driver ends the process itself.
    Waits.sleepMillis(driven && outcome instanceof Finished ? TIMEOUT.toMillis() : 5000);
    return outcome instanceof Finished ? 0 : 1;
  }

  private Event runIncarnation(boolean found) throws IOException {
    Recorder recorder = new Recorder(outputDirectory, "client" + index);
    Consumer<Event> log = event -> publishEntry(recorder.append(event));
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> log.accept(new Anomaly(thread.getName() + " threw " + failure)));
    Incarnation incarnation = new Incarnation(log);
    Member member =
        found ? Baton.found(createConfig(), incarnation) : Baton.join(createConfig(), incarnation);
    log.accept(new Started(index, member.getSelf()));
    Requests requests =
        new Requests(member, log, Credentials.inDirectory(credentialsDirectory, "operator"));
    incarnation.requests.complete(requests);
    startLoad(incarnation, "steady", 1, requests::multicastMessage);
    startLoad(incarnation, "bursts", 30, requests::multicastMessage);
    startLoad(incarnation, "offers", 3, requests::offerMessage);

    Event outcome = superviseMember(member, incarnation, log);
    requests.stopRequests();
    if (outcome instanceof Terminated) {
      requests.pollOffers(true);
      Waits.waitUntil(Duration.ofSeconds(10), requests::haveAllResults);
    }
    log.accept(new Settled());
    if (!(outcome instanceof Terminated)) {
      // Last, because the driver kills the clients as soon as all have finished.
      log.accept(outcome);
    }
    return outcome;
  }

  /** Returns {@link Terminated}, {@link Finished} or {@link TimedOut}. */
  private Event superviseMember(Member member, Incarnation incarnation, Consumer<Event> log) {
    Requests requests = incarnation.requests.join();
    long swapMillis = drawSwapTime();
    boolean sentFinalMessage = false;
    for (; incarnation.termination == null; Waits.sleepMillis(10)) {
      long now = Entry.readClock();
      if (now > endMillis + TIMEOUT.toMillis()) {
        return new TimedOut("the end of the run at client " + index + "; " + member.getStatus());
      }
      requests.pollOffers(false);
      if (!member.whenJoined().isDone()) {
        continue;
      }
      resolveIds(member, log);
      switch (instructions.poll()) {
        case SWAP -> requests.requestSwap(swapRequests.drawValidRequest());
        case LEAVE -> {
          var _ = member.leave();
        }
        case REPORT_ACCEPTED -> reportAccepted.set(true);
        case FINISH -> endMillis = now;
        case null -> {}
      }
      if (now >= endMillis || incarnation.state.isRunEnding()) {
        requests.stopRequests();
        if (!sentFinalMessage) {
          sentFinalMessage = requests.haveAllResults() && requests.multicastFinalMessage();
        } else if (requests.haveAllResults()
            && unresolvedIds.isEmpty()
            && incarnation.state.haveAllFinished(incarnation.view)) {
          return new Finished(member.getStatus().modules());
        }
      } else if (now >= swapMillis) {
        requests.requestSwap(swapRequests.drawRequest());
        swapMillis = drawSwapTime();
      }
    }
    return new Terminated(incarnation.termination);
  }

  private long drawSwapTime() {
    return Entry.readClock() + random.nextInt(2 * swapIntervalMillis * addresses.size());
  }

  private void resolveIds(Member member, Consumer<Event> log) {
    if (member.whenJoined().isCompletedExceptionally()) {
      return;
    }
    for (MessageId id : List.copyOf(unresolvedIds)) {
      Resolution resolution = member.resolve(id);
      if (resolution != Resolution.PENDING) {
        log.accept(new Resolved(id, resolution));
        unresolvedIds.remove(id);
      }
    }
  }

  /** Starts a thread that sends a third of the rate, at random times, until the termination. */
  private void startLoad(Incarnation incarnation, String name, int burstSize, Runnable send) {
    double meanGapNanos = 3e9 * burstSize / rate;
    Runnable load =
        () -> {
          while (incarnation.termination == null) {
            IntStream.range(0, burstSize).forEach(_ -> send.run());
            LockSupport.parkNanos(
                (long) (ThreadLocalRandom.current().nextExponential() * meanGapNanos));
          }
        };
    Thread.ofPlatform().daemon().name(name).start(load);
  }

  private MemberConfig createConfig() {
    MemberConfig.Builder builder =
        MemberConfig.builder(GROUP, addresses.get(index))
            .name("client" + index)
            .seeds(addresses)
            .credentials(Credentials.inDirectory(credentialsDirectory, "member"));
    // With the default interval, a short run would never truncate its archive.
    return dataDirectory == null
        ? builder.memoryOnly().build()
        : builder.dataDirectory(dataDirectory).snapshotIntervalBytes(16 << 20).build();
  }

  /** Passes on to the driver what it needs to time its faults. */
  private void publishEntry(Entry entry) {
    boolean published =
        switch (entry.event()) {
          case Sent _, Delivered _, Refused _, Resolved _ -> false;
          case Accepted _ -> reportAccepted.getAndSet(false);
          case Unknown unknown -> {
            unresolvedIds.add(unknown.id());
            yield false;
          }
          default -> true;
        };
    if (published && driven) {
      System.out.print(entry.formatLine());
    }
  }

  private void readInstructions() {
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .forEach(line -> instructions.add(Instruction.valueOf(line)));
    // The driver has died.
    Runtime.getRuntime().halt(1);
  }
}
