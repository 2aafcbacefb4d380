package org.baton.blackbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.baton.api.ArchiveMember;
import org.baton.api.Artifact;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.MemberStatus;
import org.baton.api.MessageId;
import org.baton.api.PendingRestart;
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
import org.baton.blackbox.Event.StatusChanged;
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

  private static final int BURST_MESSAGE_COUNT = 3000;
  private static final long STATUS_INTERVAL_MILLIS = 50;

  /** The lines that a driver writes to standard input. */
  enum Instruction {
    SWAP,
    SWAP_JAR,
    /** Leaves, and joins again. */
    LEAVE,
    /** Leaves, and does not join again. */
    SHUT_DOWN,
    /** Forces the pending restart, and makes no request afterwards. */
    FORCE_RESTART,
    /** Takes 3 ms for each message, for 8 s. */
    SLOW_DOWN,
    /** Blocks one callback for 4 s. */
    BLOCK_BRIEFLY,
    /** Blocks one callback for 14 s. */
    BLOCK,
    /** Sends {@link #BURST_MESSAGE_COUNT} messages without a pause. */
    SEND_BURST,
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

  @Option(names = "--seeds", split = ",", description = "HOST:PORT,... Default: --addresses.")
  List<String> seeds;

  @Option(names = "--host", description = "The failure domain. Default: the host of its address.")
  String host;

  @Option(names = "--shared-memory", description = "The directory. Default: /dev/shm.")
  Path sharedMemoryDirectory;

  @Option(names = "--state-mib", description = "A snapshot has up to 3 MiB more. Default: 0.")
  int stateMebibytes;

  @Option(names = "--archive-members", description = "How many. Default: as in Baton.")
  Integer archiveMembers;

  @Option(
      names = "--retention-mib",
      description = "Sets retentionBytes, and sendBufferBytes to an eighth. Default: as in Baton.")
  Integer retentionMebibytes;

  @Option(names = "--jar", description = "The jar of examples/atomic-broadcast, to swap it in too.")
  Path moduleJar;

  @Option(names = "--driven", hidden = true)
  boolean driven;

  private final Queue<Instruction> instructions = new ConcurrentLinkedQueue<>();
  private final Set<MessageId> unresolvedIds = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean reportAccepted = new AtomicBoolean();
  private final ConsumerDelay consumerDelay = new ConsumerDelay();
  private boolean shuttingDown;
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
    if (stateMebibytes < 0) {
      throw new IllegalArgumentException("--state-mib " + stateMebibytes + " is negative");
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
    Event outcome = runIncarnation(index == 0);
    while (outcome instanceof Terminated(Termination termination)
        && termination.cause() != Termination.Cause.FAILED
        && !shuttingDown) {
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
    Incarnation incarnation =
        new Incarnation(new ReplicatedState((long) stateMebibytes << 20), consumerDelay, log);
    Member member = found ? startFounder(incarnation) : Baton.join(createConfig(), incarnation);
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
    long statusMillis = Entry.readClock();
    StatusChanged status = null;
    for (; incarnation.termination == null; Waits.sleepMillis(10)) {
      long now = Entry.readClock();
      if (now > endMillis + TIMEOUT.toMillis()) {
        return new TimedOut("the end of the run at client " + index + "; " + member.getStatus());
      }
      requests.pollOffers(false);
      if (!member.whenJoined().isDone()) {
        forceRestartIfInstructed(member, requests);
        continue;
      }
      if (member.whenJoined().isCompletedExceptionally()) {
        continue;
      }
      // Precedes the first swap request, so the records have the first modules of a generation.
      if (now >= statusMillis) {
        status = recordStatusChange(status, member.getStatus(), log);
        statusMillis = now + STATUS_INTERVAL_MILLIS;
      }
      resolveIds(member, log);
      if (!instructions.isEmpty()) {
        executeInstruction(instructions.remove(), member, requests, now);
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

  private void executeInstruction(
      Instruction instruction, Member member, Requests requests, long nowMillis) {
    switch (instruction) {
      case SWAP -> requests.requestSwap(swapRequests.drawValidRequest());
      case SWAP_JAR -> requests.requestSwap(swapRequests.createJarRequest());
      case LEAVE, SHUT_DOWN -> {
        shuttingDown = instruction == Instruction.SHUT_DOWN;
        var _ = member.leave();
      }
      case FORCE_RESTART -> throw new IllegalStateException("FORCE_RESTART follows the join");
      case SLOW_DOWN -> consumerDelay.startDelays(3, 8000);
      case BLOCK_BRIEFLY -> consumerDelay.startDelays(4000, 4000);
      case BLOCK -> consumerDelay.startDelays(14_000, 14_000);
      case SEND_BURST ->
          Thread.ofPlatform()
              .daemon()
              .start(
                  () ->
                      IntStream.range(0, BURST_MESSAGE_COUNT)
                          .forEach(_ -> requests.multicastMessage()));
      case REPORT_ACCEPTED -> reportAccepted.set(true);
      case FINISH -> endMillis = nowMillis;
    }
  }

  private void forceRestartIfInstructed(Member member, Requests requests) {
    if (instructions.peek() == Instruction.FORCE_RESTART
        && member
            .getStatus()
            .archive()
            .pendingRestart()
            .flatMap(PendingRestart::longestArchive)
            .isPresent()) {
      instructions.remove();
      requests.stopRequests();
      var _ =
          member
              .forceRestart()
              .whenComplete(
                  (restart, failure) ->
                      System.err.println("forceRestart: " + (failure == null ? restart : failure)));
    }
  }

  private static StatusChanged recordStatusChange(
      StatusChanged previous, MemberStatus status, Consumer<Event> log) {
    Map<String, ArchiveMember.State> states = new TreeMap<>();
    status.archive().memberStates().forEach(it -> states.put(it.member().name(), it.state()));
    boolean delegate = status.counters().getOrDefault("is_delegate", 0L) == 1;
    StatusChanged current =
        new StatusChanged(status.archive().generation(), delegate, states, status.modules());
    if (!current.equals(previous)) {
      log.accept(current);
    }
    if (previous == null || !states.equals(previous.archiveStatesByName())) {
      System.err.println("archive states: " + states);
    }
    return current;
  }

  private long drawSwapTime() {
    return Entry.readClock() + random.nextInt(2 * swapIntervalMillis * addresses.size());
  }

  private void resolveIds(Member member, Consumer<Event> log) {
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

  /** Only the first process gets an authorization. */
  private Member startFounder(Incarnation incarnation) throws IOException {
    Path foundingDirectory =
        dataDirectory == null ? outputDirectory.resolve("founding") : dataDirectory;
    Path marker = outputDirectory.resolve("founding-was-authorized");
    if (Files.notExists(marker)) {
      Baton.authorizeFounding(foundingDirectory);
      Files.createFile(marker);
    }
    return dataDirectory == null
        ? Baton.found(createConfig(), incarnation, foundingDirectory)
        : Baton.found(createConfig(), incarnation);
  }

  private MemberConfig createConfig() {
    MemberConfig.Builder builder =
        MemberConfig.builder(GROUP, addresses.get(index))
            .name("client" + index)
            .seeds(seeds == null ? addresses : seeds)
            .credentials(Credentials.inDirectory(credentialsDirectory, "member"));
    Optional.ofNullable(host).ifPresent(builder::host);
    Optional.ofNullable(sharedMemoryDirectory).ifPresent(builder::sharedMemoryDirectory);
    Optional.ofNullable(archiveMembers).ifPresent(builder::archiveMembers);
    if (retentionMebibytes != null) {
      long retentionBytes = (long) retentionMebibytes << 20;
      builder.retentionBytes(retentionBytes).sendBufferBytes(Math.toIntExact(retentionBytes / 8));
    }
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
