package org.baton.simulator.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.baton.api.Artifact;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.Termination;
import org.baton.checker.Invariant;
import org.baton.core.member.join.StartMode;
import org.baton.core.platform.Release;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.platform.EventQueue;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.simulator.platform.NodeDisk;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.SimulatedNetwork;
import org.baton.simulator.platform.SimulatedProcess;
import org.baton.simulator.platform.Trace;
import org.baton.simulator.platform.World;

/** A simulated group. A script drives it by acting on its members and advancing virtual time. */
public final class Cluster {
  /** Ends a run that cannot continue. Its violation is already reported. */
  static final class Abort extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_EVENTS_PER_MEMBER = 1_000_000;
  private static final int MAX_VIOLATIONS = 100;

  private final World world;
  private final ClusterSettings settings;
  private final SeededRandom random;
  private final ModuleCatalog catalog;
  private final Workload workload;
  private final UnnamedSequences unnamedSequences = new UnnamedSequences();
  private final FaultInjector faults;
  private final StepFaults stepFaults = new StepFaults(this);
  private final Readers readers = new Readers(this);
  private final List<SimulatedMember> members = new ArrayList<>();
  private final Map<Integer, String> inheritedNames = new HashMap<>();
  private final RemovalTimes removalTimes = new RemovalTimes();
  private final List<SimulatedMember> incarnations = new ArrayList<>();
  private final Map<Integer, NodeDisk> disks = new HashMap<>();
  private final List<Violation> violations = new ArrayList<>();
  private final Map<Integer, Release> releases = new HashMap<>();
  private final List<String> expectedFailures = new ArrayList<>();
  private final Totals totals = new Totals();
  private BiConsumer<Milestone, SimulatedMember> observer = (_, _) -> {};
  private Optional<Duration> tickInterval = Optional.empty();
  private Optional<SecondGroup> secondGroup = Optional.empty();
  private boolean evictionForbidden;
  private boolean areUnexplainedEvictionsForbidden;
  private int pendingRejoinCount;
  private int swapCount;

  Cluster(World world, ClusterSettings settings) {
    this.world = world;
    this.settings = settings;
    random = world.splitRandom();
    catalog = new ModuleCatalog(world.splitRandom());
    workload = new Workload(this);
    faults = new FaultInjector(this);
  }

  public World getWorld() {
    return world;
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public ModuleCatalog getCatalog() {
    return catalog;
  }

  UnnamedSequences getUnnamedSequences() {
    return unnamedSequences;
  }

  public Workload getWorkload() {
    return workload;
  }

  public FaultInjector getFaults() {
    return faults;
  }

  public StepFaults getStepFaults() {
    return stepFaults;
  }

  public Readers getReaders() {
    return readers;
  }

  public DirectoryFaults getDirectories() {
    return new DirectoryFaults(this);
  }

  /** From now on, a member that starts again has the configuration of a rejoin. */
  public SecondGroup createSecondGroup() {
    secondGroup = Optional.of(new SecondGroup(this));
    return secondGroup.get();
  }

  public Totals getTotals() {
    return totals;
  }

  /** Returns the disk of a node, unless the group is memory-only. */
  public Optional<NodeDisk> findDisk(int nodeIndex) {
    return settings.archive().map(_ -> disks.computeIfAbsent(nodeIndex, _ -> new NodeDisk(world)));
  }

  /** Returns the latest incarnation at each node, by node index. */
  public List<SimulatedMember> getMembers() {
    return Collections.unmodifiableList(members);
  }

  /** Returns every incarnation, in the order in which they started. */
  public List<SimulatedMember> getIncarnations() {
    return Collections.unmodifiableList(incarnations);
  }

  public List<SimulatedMember> listRunning() {
    return members.stream().filter(SimulatedMember::isRunning).toList();
  }

  public List<SimulatedMember> listActive() {
    return members.stream().filter(SimulatedMember::isActive).toList();
  }

  /** Returns the delegates that another member could succeed. */
  public List<SimulatedMember> listDelegates() {
    return members.stream().filter(it -> it.getProcess().isDelegateWithFollowers()).toList();
  }

  /** Returns the running coordinators, leader first, as the most advanced member knows them. */
  public List<SimulatedMember> listCoordinators() {
    List<Peer> coordinators =
        listActive().stream()
            .map(SimulatedMember::getApplication)
            .max(Comparator.comparingLong(SimulatedApplication::getLastIndex))
            .map(SimulatedApplication::getCoordinators)
            .orElse(List.of());
    return coordinators.stream()
        .flatMap(peer -> listRunning().stream().filter(member -> member.getSelf().equals(peer)))
        .toList();
  }

  /** Returns the final record of each swap and automatic rollback that any member has seen. */
  public List<SwapRecord> listSwapOutcomes() {
    return incarnations.stream()
        .flatMap(member -> member.getApplication().getSwaps().stream())
        .filter(swap -> swap.state() != SwapRecord.State.PREPARING)
        .distinct()
        .toList();
  }

  /** Returns the sum of one status counter over all incarnations. */
  public long sumCounter(String name) {
    return incarnations.stream()
        .mapToLong(member -> member.getStatus().counters().getOrDefault(name, 0L))
        .sum();
  }

  /** Returns a request with an id that is equal in every replay. */
  public SwapRequest createSwap(SwapRequest.Mode mode, List<ModuleSpec> modules, Artifact... jars) {
    swapCount++;
    return new SwapRequest("swap-" + swapCount, mode, modules, List.of(jars), "");
  }

  /** {@code newObserver} runs inside callbacks, so it must {@link #schedule} any fault. */
  public void setObserver(BiConsumer<Milestone, SimulatedMember> newObserver) {
    observer = newObserver;
  }

  public void addObserver(BiConsumer<Milestone, SimulatedMember> other) {
    observer = observer.andThen(other);
  }

  /** Makes the applications that start from now on ask for ticks. */
  public void setTickInterval(Duration interval) {
    tickInterval = Optional.of(interval);
  }

  Optional<Duration> getTickInterval() {
    return tickInterval;
  }

  /** Sets the release of the next incarnations at a node. */
  public void installRelease(int nodeIndex, Release release) {
    releases.put(nodeIndex, release);
  }

  Release getRelease(int nodeIndex) {
    return releases.getOrDefault(nodeIndex, settings.release());
  }

  /** A member that fails with {@code text} in its detail is no violation. */
  public void expectFailures(String text) {
    expectedFailures.add(text);
  }

  boolean isFailureExpected(Termination termination) {
    return expectedFailures.stream().anyMatch(termination.detail()::contains);
  }

  /** Makes any eviction of a running member a violation. */
  public void forbidEvictions() {
    evictionForbidden = true;
  }

  /** Makes an eviction a violation unless the fault log has a cause for it. */
  public void forbidUnexplainedEvictions() {
    areUnexplainedEvictionsForbidden = true;
  }

  boolean areUnexplainedEvictionsForbidden() {
    return areUnexplainedEvictionsForbidden;
  }

  public void schedule(long delayNanos, Runnable action) {
    world.getEvents().schedule(delayNanos, action);
  }

  public void runFor(Duration duration) {
    runEvents(Long.MAX_VALUE, duration);
  }

  /** Runs {@code count} events, or fewer if {@code timeout} elapses first. */
  public void runEvents(long count, Duration timeout) {
    EventQueue events = world.getEvents();
    long deadlineNanos = events.getNanos() + timeout.toNanos();
    for (long remaining = count; remaining > 0 && events.runNext(deadlineNanos); remaining--) {
      removalTimes.sampleIfDue(events.getNanos(), incarnations);
      if (events.getExecutedCount() > MAX_EVENTS_PER_MEMBER * members.size()) {
        throw abort("livelock", "the run exceeded " + MAX_EVENTS_PER_MEMBER + " events per member");
      }
    }
  }

  RemovalTimes getRemovalTimes() {
    return removalTimes;
  }

  /** Tests {@code condition} every 10 ms. Returns false if {@code timeout} elapses first. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = world.getNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (world.getNanos() >= deadlineNanos) {
        return false;
      }
      runFor(Duration.ofNanos(POLL_INTERVAL_NANOS));
    }
    return true;
  }

  /** Runs until {@code result} is complete, and ends the run if that takes over a minute. */
  public <T> T await(CompletableFuture<T> result) {
    if (!runUntil(result::isDone, Duration.ofMinutes(1))) {
      throw abort(Invariant.NO_DEADLOCK.getKey(), "a request has no result after 60 s");
    }
    return result.join();
  }

  public void reportViolation(String check, String detail) {
    Violation violation = new Violation(check, detail);
    print(Trace.SIMULATOR, "VIOLATION " + violation);
    if (violations.size() < MAX_VIOLATIONS) {
      violations.add(violation);
    }
  }

  /** Adds a line to the trace. */
  public void print(Object source, Object text) {
    if (world.getTrace().isPrinting()) {
      world.getTrace().print(source, text.toString());
    }
  }

  List<Violation> getViolations() {
    return List.copyOf(violations);
  }

  /** Reports a violation, and returns the exception that ends the script. */
  public RuntimeException abort(String check, String detail) {
    reportViolation(check, detail);
    return new Abort();
  }

  void reportMilestone(Milestone milestone, SimulatedMember member) {
    observer.accept(milestone, member);
  }

  /**
   * Runs {@code script}, and then restores every data directory. No check sees the members that it
   * started. All members must have crashed before and after it.
   */
  public void runAndReturnToBackup(Runnable script) {
    List<SimulatedMember> stopped = List.copyOf(members);
    List<SimulatedDisk> backups = stopped.stream().map(getDirectories()::copyDirectory).toList();
    int incarnationCount = incarnations.size();
    int faultCount = faults.getLog().size();
    readers.runAbandoned(script);
    incarnations.subList(incarnationCount, incarnations.size()).clear();
    faults.truncateLog(faultCount);
    faults.count("abandoned_history", members);
    for (SimulatedMember member : stopped) {
      members.set(member.getIndex(), member);
      getDirectories().getFiles(member).restore(backups.get(member.getIndex()));
    }
  }

  /** Founds the group, and starts the other members within 100 ms. */
  public void startInitialMembers() {
    startMember(0);
    for (int index = 1; index < settings.memberCount(); index++) {
      runFor(Duration.ofNanos(random.nextLong(MILLISECONDS.toNanos(100) / settings.memberCount())));
      startMember(index);
    }
  }

  /** Starts every member as a founder that has all the others as seeds, within milliseconds. */
  public void startAllAsFounders() {
    world.getNetwork().addNodes(settings.memberCount());
    List<String> seeds =
        IntStream.range(0, settings.memberCount()).mapToObj(SimulatedNetwork::getAddress).toList();
    for (int index = 0; index < settings.memberCount(); index++) {
      SimulatedProcess process = startMember(index, seeds, true).getProcess();
      process.pause();
      schedule(random.nextNanos(0.01, 5), process::resume);
      runFor(Duration.ofNanos(random.nextNanos(0.01, 2)));
    }
  }

  /** Gives the members at the next new address the name of {@code predecessor}. */
  void inheritName(SimulatedMember predecessor) {
    inheritedNames.put(members.size(), predecessor.getSelf().name());
  }

  /** Starts a new incarnation at an existing node, or at the next unused one. */
  SimulatedMember startMember(int nodeIndex) {
    List<String> seeds =
        IntStream.range(0, members.size())
            .filter(index -> index != nodeIndex && (index < 3 || members.get(index).isActive()))
            .limit(32)
            .mapToObj(SimulatedNetwork::getAddress)
            .toList();
    return startMember(nodeIndex, seeds, seeds.isEmpty());
  }

  /** An operator authorizes only the first start of a {@code founder}. */
  SimulatedMember startMember(int nodeIndex, List<String> seeds, boolean founder) {
    StartMode founderMode =
        nodeIndex == members.size() ? StartMode.FOUND : StartMode.FOUND_IF_AUTHORIZED;
    return startMember(nodeIndex, seeds, founder ? founderMode : StartMode.JOIN);
  }

  SimulatedMember startMember(int nodeIndex, List<String> seeds, StartMode mode) {
    MemberConfig config = createConfig(nodeIndex, seeds);
    long id = random.getGenerator().nextLong() | 1;

    // Two releases share no memory.
    long releaseId = (long) (getRelease(nodeIndex).maxLevel() - Release.CURRENT.maxLevel()) << 32;
    long sharedMemoryId = isInOwnContainer(nodeIndex) ? 0 : config.host().hashCode() ^ releaseId;
    String name = inheritedNames.getOrDefault(nodeIndex, config.name());
    Peer self = new Peer(id, name, config.host(), config.advertisedAddress(), sharedMemoryId);
    SimulatedMember member = new SimulatedMember(this, nodeIndex, self, config, mode);
    print(member, "starts");
    incarnations.add(member);
    if (nodeIndex == members.size()) {
      members.add(member);
    } else {
      members.set(nodeIndex, member);
    }
    return member;
  }

  /** A member that is new to the group must not find the second group at a seed. */
  private MemberConfig createConfig(int nodeIndex, List<String> seeds) {
    MemberConfig config = settings.createConfig(nodeIndex, seeds);
    SecondGroup second = secondGroup.orElse(null);
    if (second == null) {
      return config;
    }
    second.vacateAddress(nodeIndex);
    Optional<MemberConfig> rejoinConfig =
        nodeIndex < members.size()
                && findDisk(nodeIndex).filter(it -> it.getFiles().listFiles().isEmpty()).isEmpty()
            ? members.get(nodeIndex).findRejoinConfig(config)
            : Optional.empty();
    if (rejoinConfig.isEmpty()) {
      second.listSharedIndexes().forEach(second::vacateAddress);
    }
    return rejoinConfig.orElse(config);
  }

  /**
   * One member in seven shares neither memory nor a network interface with its host. With costs,
   * its additional copy of the traffic would overload a healthy host.
   */
  private boolean isInOwnContainer(int nodeIndex) {
    return nodeIndex % 7 == 6 && !world.hasCosts();
  }

  /** Returns the lowest index with the same network interface. A network fault affects them all. */
  int getInterfaceIndex(int nodeIndex) {
    if (isInOwnContainer(nodeIndex)) {
      return nodeIndex;
    }
    int first = nodeIndex % settings.hostCount();
    return isInOwnContainer(first) ? first + settings.hostCount() : first;
  }

  void onJoined(SimulatedMember member) {
    for (SimulatedMember earlier : incarnations) {
      if (earlier.getIndex() == member.getIndex() && !earlier.isRunning()) {
        member.resolveUnknownSends(earlier);
      }
    }
  }

  /** An evicted member joins again. So does an evicted leaver, whose eviction is checked too. */
  void onTerminated(SimulatedMember member, Termination termination) {
    totals.add("terminations", termination.cause().name(), 1);
    if (!new Termination(termination.cause(), termination.detail()).shouldRejoin()) {
      return;
    }
    boolean isJustified =
        termination.cause() == Termination.Cause.RESTARTED
            && new ProgressCheck(this).isMajorityLost(member);
    if (termination.cause() == Termination.Cause.JOIN_TIMED_OUT) {
      listActive().stream()
          .filter(member::hasEarlierSeed)
          .forEach(
              seed ->
                  reportViolation(
                      "join_timeout",
                      member + " timed out although its seed " + seed + " is a member"));
    } else if (evictionForbidden && !isJustified) {
      reportViolation("no_false_eviction", member + " was evicted: " + termination.detail());
    }
    pendingRejoinCount++;
    schedule(random.nextNanos(10, 1000), () -> rejoin(member));
  }

  private void rejoin(SimulatedMember evicted) {

    pendingRejoinCount--;
    if (members.get(evicted.getIndex()).equals(evicted)) {
      startMember(evicted.getIndex());
    }
  }

  boolean hasPendingRejoin() {
    return pendingRejoinCount > 0;
  }
}
