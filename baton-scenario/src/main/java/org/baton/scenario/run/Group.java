package org.baton.scenario.run;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.baton.api.ModuleSpec;
import org.baton.api.Restart;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.scenario.control.Command;
import org.baton.scenario.control.MemberNames;
import org.baton.scenario.control.Report;
import org.baton.scenario.deployment.Deployment;
import org.baton.scenario.format.Action;
import org.jspecify.annotations.Nullable;

/**
 * The member processes, and the state of their group as they report it. One monitor guards the
 * state, and every report wakes the threads in {@link #waitUntil}, so no trigger polls.
 */
final class Group implements Closeable {
  private static final int SEED_COUNT = 5;
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

  /**
   * Machines learn of a change at slightly different times. They select targets from a state this
   * old, so that a slow one does not take the successor of a killed leader for the target.
   */
  private static final long SELECTION_LAG_NANOS = 100_000_000;

  private record Membership(
      BitSet view, List<Integer> coordinators, List<Integer> archiveMembers) {}

  /** What a prepared process can become. */
  record Spare(int index, Action.Build build) {}

  private final MemberLauncher launcher;
  private final Deployment deployment;
  private final TreeMap<Long, Membership> membershipByTime = new TreeMap<>();
  // Members of the view that another machine has killed or asked to leave.
  private final BitSet departingIndexes = new BitSet();
  private final LiveDisplay display;
  private final Consumer<List<ModuleSpec>> activationListener;
  private final List<MemberProcess> allProcesses = new CopyOnWriteArrayList<>();
  private final Map<Integer, MemberProcess> currentProcesses = new TreeMap<>();
  private final Map<Spare, Queue<MemberProcess>> preparedProcesses = new HashMap<>();
  private final Map<Integer, Action.Build> builds = new ConcurrentHashMap<>();
  private final Map<String, SwapProgress> swaps = new LinkedHashMap<>();
  private final Set<String> reportedOutcomes = new HashSet<>();
  private Report.ViewInstalled newestView = new Report.ViewInstalled(0, 0, new long[0], false);
  private BitSet view = new BitSet();
  private Report.RolesChanged roles = new Report.RolesChanged(0, 0, 0, List.of());
  private int leaderChangeCount;
  private List<Integer> lastDonor = List.of();
  private long lastSnapshotNanos = Long.MIN_VALUE;
  private long lastRemovalNanos = Long.MIN_VALUE;
  private List<Integer> archiveMembers = List.of();
  // What every process must be told, however late it starts.
  private final List<Command> loadCommands = new ArrayList<>();
  private volatile boolean closed;

  Group(
      MemberLauncher launcher,
      Deployment deployment,
      LiveDisplay display,
      Consumer<List<ModuleSpec>> onActivation) {
    this.launcher = launcher;
    this.deployment = deployment;
    this.display = display;
    activationListener = onActivation;
  }

  /** Starts and warms up a process for a later {@link #startMember}. */
  void prepareMember(Spare spare) throws IOException {
    MemberProcess process = launchProcess(spare);
    process.sendCommand(new Command.Prepare());
    synchronized (this) {
      preparedProcesses.computeIfAbsent(spare, _ -> new ArrayDeque<>()).add(process);
    }
  }

  Action.Build getBuild(int index) {
    return builds.getOrDefault(index, Action.Build.OLD);
  }

  /** Sets the build of the next incarnations of {@code index}. */
  void setBuild(int index, Action.Build build) {
    builds.put(index, build);
  }

  /** Starts the next incarnation of {@code index}. The first one of index 0 founds the group. */
  void startMember(int index) throws IOException {
    var spare = new Spare(index, getBuild(index));
    MemberProcess prepared = pollPreparedProcess(spare);
    MemberProcess process = prepared == null ? launchProcess(spare) : prepared;
    boolean isFounder = index == 0 && process.getIncarnation() == 0;
    synchronized (this) {
      process.sendCommand(launcher.createJoinCommand(isFounder ? List.of() : selectSeeds(index)));
      loadCommands.forEach(process::sendCommand);
      currentProcesses.put(index, process);
    }
  }

  private synchronized @Nullable MemberProcess pollPreparedProcess(Spare spare) {
    return preparedProcesses.getOrDefault(spare, new ArrayDeque<>()).poll();
  }

  private MemberProcess launchProcess(Spare spare) throws IOException {
    int index = spare.index();
    int incarnation = (int) allProcesses.stream().filter(old -> old.getIndex() == index).count();
    MemberProcess process = launcher.launchMember(index, incarnation, spare.build());
    allProcesses.add(process);
    if (closed) {
      process.kill();
    }

    process.startReading(report -> onReport(process, report), () -> onExit(process));
    return process;
  }

  private synchronized List<Integer> selectSeeds(int index) {
    // The list is never empty, or a restarted member would found a second group.
    return Stream.of(listView(), view.stream().boxed().toList(), List.of(0))
        .flatMap(List::stream)
        .distinct()
        .sorted(Comparator.comparing(seed -> seed == index))
        .limit(SEED_COUNT)
        .toList();
  }

  synchronized void startLoad(long startNanos) {
    loadCommands.add(new Command.StartLoad(startNanos));
    broadcastCommand(loadCommands.getLast());
  }

  synchronized void stopLoad() {
    loadCommands.add(new Command.StopLoad(System.nanoTime()));
    broadcastCommand(loadCommands.getLast());
  }

  void broadcastCommand(Command command) {
    listLiveProcesses().forEach(process -> process.sendCommand(command));
  }

  /** Returns the replies of the running members that answer {@code command} in time. */
  <R extends Report> Map<MemberProcess, R> pollMembers(
      Command command, Class<R> type, ToLongFunction<R> getTimeNanos, Duration timeout)
      throws InterruptedException {
    long requestNanos = System.nanoTime();
    List<MemberProcess> processes =
        listLiveProcesses().stream().filter(process -> !process.isPaused()).toList();
    processes.forEach(process -> process.sendCommand(command));
    Function<MemberProcess, Optional<R>> findReply =
        process ->
            process
                .findLastReport(type)
                .filter(reply -> getTimeNanos.applyAsLong(reply) >= requestNanos);
    waitUntil(
        () -> processes.stream().allMatch(p -> !p.isLive() || findReply.apply(p).isPresent()),
        timeout);

    Map<MemberProcess, R> replies = new HashMap<>();
    processes.forEach(p -> findReply.apply(p).ifPresent(reply -> replies.put(p, reply)));
    return replies;
  }

  /** Evaluates {@code condition} under the monitor, after each report. False means a timeout. */
  synchronized boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return true;
  }

  synchronized SwapProgress registerSwap(String requestId, String eventId, int initiatorIndex) {
    var progress = new SwapProgress(eventId, initiatorIndex, leaderChangeCount);
    swaps.put(requestId, progress);
    return progress;
  }

  /** Returns the requests of the swap event {@code eventId}, or all if it is empty. */
  synchronized List<SwapProgress> listSwaps(String eventId) {
    return swaps.values().stream()
        .filter(swap -> eventId.isEmpty() || swap.eventId.equals(eventId))
        .toList();
  }

  synchronized Optional<MemberProcess> findProcess(int index) {
    return Optional.ofNullable(currentProcesses.get(index));
  }

  synchronized List<MemberProcess> listLiveProcesses() {
    return currentProcesses.values().stream().filter(MemberProcess::isLive).toList();
  }

  /** Returns every incarnation that was ever started. */
  List<MemberProcess> listAllProcesses() {
    return allProcesses;
  }

  /** Returns the CPU time of all incarnations so far. */
  long sumCpuNanos() {
    return allProcesses.stream().mapToLong(MemberProcess::sampleCpuNanos).sum();
  }

  /** Returns the indexes of the live members of the latest view. */
  synchronized List<Integer> listView() {
    return listLiveIndexes(view);
  }

  /** Returns the part of {@link #listView} that runs on this machine. */
  List<Integer> listLocalView() {
    return listView().stream().filter(deployment::isLocal).toList();
  }

  private List<Integer> listLiveIndexes(BitSet indexes) {
    return indexes.stream()
        .filter(
            index ->
                deployment.isLocal(index)
                    ? findProcess(index).filter(p -> p.isLive() && p.hasJoined()).isPresent()
                    : !departingIndexes.get(index))
        .boxed()
        .toList();
  }

  /** Returns whether the member at {@code index} runs, as far as this machine knows. */
  synchronized boolean isRunning(int index) {
    return isLocal(index)
        ? findProcess(index).filter(MemberProcess::isLive).isPresent()
        : !departingIndexes.get(index);
  }

  /** Returns when a view last removed members, and left no stopped one. */
  synchronized long getLastRemovalNanos() {
    return lastRemovalNanos;
  }

  boolean isLocal(int index) {
    return deployment.isLocal(index);
  }

  boolean isDistributed() {
    return deployment.getMachineCount() > 1;
  }

  /** Records that another machine removes the member at {@code index}. */
  synchronized void expectDeparture(int index) {
    departingIndexes.set(index, view.get(index));
  }

  synchronized int getViewSize() {
    return view.cardinality();
  }

  /** Returns whether the latest view is exactly the live members, and all have installed it. */
  synchronized boolean isViewStable() {
    return listView().size() == view.cardinality()
        && listLiveProcesses().stream().allMatch(this::hasNewestView);
  }

  private boolean hasNewestView(MemberProcess process) {
    return process
        .findLastReport(Report.ViewInstalled.class)
        .filter(last -> !newestView.isNewerThan(last) && last.containsSelf())
        .isPresent();
  }

  /** Returns whether {@code process} has ended, or the latest view has dropped it. */
  synchronized boolean isRemoved(MemberProcess process) {
    return !process.isLive()
        || (process.findFirstView().filter(first -> !first.isNewerThan(newestView)).isPresent()
            && !view.get(process.getIndex()));
  }

  /** Returns the members that a restart from disk has terminated, and that have not rejoined. */
  synchronized List<MemberProcess> listRestartedProcesses() {
    return currentProcesses.values().stream()
        .filter(process -> !process.wasKilled())
        .filter(
            process ->
                process
                    .findLastReport(Report.Terminated.class)
                    .filter(report -> report.termination().cause() == Termination.Cause.RESTARTED)
                    .isPresent())
        .toList();
  }

  synchronized int getLeaderChangeCount() {
    return leaderChangeCount;
  }

  synchronized long getLastSnapshotNanos() {
    return lastSnapshotNanos;
  }

  /**
   * Returns what target selection needs, at one instant.
   *
   * @param swapEventId the swap that targets refer to; empty for the most recent one
   * @param needsNewestRoles whether the event is a reaction to a change of roles
   */
  synchronized TargetSelector.GroupState captureState(
      String swapEventId, boolean needsNewestRoles) {
    long lagNanos = isDistributed() && !needsNewestRoles ? SELECTION_LAG_NANOS : 0;
    Membership membership =
        Objects.requireNonNullElse(
                membershipByTime.floorEntry(System.nanoTime() - lagNanos),
                membershipByTime.lastEntry())
            .getValue();
    Optional<SwapProgress> swap = listSwaps(swapEventId).reversed().stream().findFirst();
    return new TargetSelector.GroupState(
        listLiveIndexes(membership.view()),
        membership.coordinators(),
        membership.archiveMembers(),
        listIndexes(MemberProcess::isDelegate),
        listIndexes(this::isRemoved),
        isDistributed() ? List.of() : listIndexes(MemberProcess::isPaused),
        swap.stream().map(progress -> progress.initiatorIndex).toList(),
        swap.stream().flatMap(progress -> progress.activatedIndexes.stream()).toList(),
        lastDonor);
  }

  private List<Integer> listIndexes(Predicate<MemberProcess> filter) {
    return currentProcesses.values().stream().filter(filter).map(MemberProcess::getIndex).toList();
  }

  private synchronized void onReport(MemberProcess process, Report report) {
    switch (report) {
      case Report.ViewInstalled installed when installed.isNewerThan(newestView) -> {
        BitSet newView = BitSet.valueOf(installed.indexBits());
        display.printViewChange(view, newView);
        if (!view.stream().allMatch(newView::get) && newView.stream().allMatch(this::isRunning)) {
          lastRemovalNanos = System.nanoTime();
        }
        if (installed.generation() != newestView.generation()) {
          // No view removes the members that a restart from disk replaces.
          departingIndexes.clear();
        }
        newestView = installed;
        view = newView;
        departingIndexes.and(view);
        recordMembership();
      }
      case Report.Progress progress when hasNewestView(process) -> {
        archiveMembers = progress.archiveIndexes();
        recordMembership();
      }
      case Report.RolesChanged changed when Report.RolesChanged.ORDER.compare(changed, roles) > 0 ->
          onRoles(changed);
      case Report.SwapSubmitted(String id, long timeNanos) ->
          Objects.requireNonNull(swaps.get(id)).submittedNanos = OptionalLong.of(timeNanos);
      case Report.SwapReported reported -> onSwap(process, reported);
      case Report.Restarted(Restart restart)
          when reportedOutcomes.add("generation " + restart.generation()) ->
          display.printEvent(
              "generation %d started from disk at index %d",
              restart.generation(), restart.recoveredIndex());
      // Archive members also take snapshots when nobody is joining.
      case Report.SnapshotTaken()
          when isDistributed() || listLiveProcesses().stream().anyMatch(p -> !p.hasJoined()) -> {
        lastDonor = List.of(process.getIndex());
        lastSnapshotNanos = System.nanoTime();
      }
      case Report.Terminated(Termination termination) ->
          display.printEvent(
              "%s terminated (%s): %s",
              process, LiveDisplay.formatName(termination.cause()), termination.detail());
      default -> {}
    }
    notifyAll();
  }

  private void onRoles(Report.RolesChanged changed) {
    int leader = changed.coordinators().getFirst();
    if (roles.coordinators().indexOf(leader) != 0) {
      leaderChangeCount++;
      display.printEvent("%s is the leader", MemberNames.formatName(leader));
    }
    roles = changed;
    recordMembership();
  }

  private void recordMembership() {
    var membership = new Membership(view, roles.coordinators(), archiveMembers);
    if (membershipByTime.isEmpty() || !membership.equals(membershipByTime.lastEntry().getValue())) {
      membershipByTime.put(System.nanoTime(), membership);
    }
  }

  private void onSwap(MemberProcess process, Report.SwapReported report) {
    SwapRecord swap = report.swap();
    SwapProgress progress = swaps.get(swap.id());
    if (progress != null) {
      progress.recordReport(process.getIndex(), report);
    }
    boolean rolledBack = swap.state() == SwapRecord.State.ROLLED_BACK;
    if ((rolledBack || swap.state() == SwapRecord.State.COMPLETED)
        && reportedOutcomes.add(swap.state() + swap.id())) {
      activationListener.accept(swap.modules());
      if (rolledBack) {
        display.printEvent("the group rolled back to %s: %s", swap.modules(), swap.reason());
      }
    }
  }

  private synchronized void onExit(MemberProcess process) {
    if (!process.wasKilled()) {
      display.printEvent("%s exited by itself; see %s", process, process.getLogFile());
    }
    notifyAll();
  }

  /** Lets the members that have finished their histories exit in order. */
  void stopFinishedMembers() throws InterruptedException {
    display.close();
    List<MemberProcess> finished =
        listLiveProcesses().stream()
            .filter(process -> process.findLastReport(Report.Finished.class).isPresent())
            .toList();
    finished.forEach(MemberProcess::requestExit);
    waitUntil(() -> finished.stream().allMatch(MemberProcess::hasExited), EXIT_TIMEOUT);
  }

  /** Kills every process, paused ones included. A shutdown hook may call this at any time. */
  @Override
  public void close() {
    closed = true;
    display.close();
    allProcesses.forEach(MemberProcess::kill);
    allProcesses.forEach(MemberProcess::awaitExit);
  }
}
