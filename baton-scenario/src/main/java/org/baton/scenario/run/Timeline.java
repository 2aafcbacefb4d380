package org.baton.scenario.run;

import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.baton.checker.Fault;
import org.baton.scenario.format.Action;
import org.baton.scenario.format.Event;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.workload.Seeds;
import org.baton.scenario.workload.Workload;

/** Decides when each event fires. Every event waits for its trigger on a thread of its own. */
final class Timeline {
  private static final Duration NO_TIMEOUT = Duration.ofDays(365);

  private final Workload workload;
  private final Group group;
  private final Tasks tasks;
  private final FaultInjector injector;
  private final SwapDriver swaps;
  private final UpgradeDriver upgrades;
  private final long startNanos;
  private final LongSupplier historyClock;
  private final Queue<Event> firedEvents = new ConcurrentLinkedQueue<>();
  private final Queue<Fault> log = new ConcurrentLinkedQueue<>();
  // By event index, how far its serialized repetitions have fallen behind their schedule.
  private final Map<Integer, LongSupplier> shifts = new ConcurrentHashMap<>();

  private volatile boolean isControlRun;

  Timeline(
      Workload workload,
      Group group,
      Tasks tasks,
      FaultInjector injector,
      SwapDriver swaps,
      UpgradeDriver upgrades,
      long startNanos,
      long clockOffsetNanos) {
    this.workload = workload;
    this.group = group;
    this.tasks = tasks;
    this.injector = injector;
    this.swaps = swaps;
    this.upgrades = upgrades;
    this.startNanos = startNanos;
    historyClock = () -> System.nanoTime() + clockOffsetNanos;
  }

  /** Starts {@code events}, and returns at the end of the scenario's duration. */
  void runEvents(List<Event> events) throws IOException, InterruptedException {
    tasks.startTask(() -> swaps.sampleResources(0));
    isControlRun = !events.equals(workload.scenario().events());
    events.forEach(event -> startTask(event, () -> runEvent(event)));
    long durationNanos = workload.scenario().duration().toNanos();
    for (long endNanos;
        (endNanos = shiftTime(durationNanos, Integer.MAX_VALUE)) > System.nanoTime(); ) {
      tasks.superviseUntil(endNanos);
    }
  }

  /** Does what an application must when its group restarts from disk: join again. Never returns. */
  void rejoinRestartedMembers() throws IOException, InterruptedException {
    while (group.waitUntil(() -> !group.listRestartedProcesses().isEmpty(), NO_TIMEOUT)) {
      for (MemberProcess process : group.listRestartedProcesses()) {
        injector.replaceProcess(
            process,
            () ->
                log.add(
                    Fault.of(historyClock.getAsLong(), Fault.Kind.RESTART, process.getIndex())));
      }
    }
  }

  List<Fault> getFaults() {
    return List.copyOf(log);
  }

  /** Returns the events that have fired, each with the time at which it did as its trigger. */
  List<Event> getFiredEvents() {
    return List.copyOf(firedEvents);
  }

  private void startTask(Event event, Tasks.Task task) {
    tasks.startTask(
        () -> {
          try {
            task.run();
          } catch (UnavailableTargetException e) {
            throw new IOException("events[" + event.index() + "]: " + e.getMessage(), e);
          }
        });
  }

  private void runEvent(Event event) throws IOException, InterruptedException {
    try {
      // A trial selection links the code that would otherwise delay the reaction to the trigger.
      createSelector(event, 0, startNanos).selectMembers(event.selection());
    } catch (UnavailableTargetException tooEarly) {
      // The target needs to exist only when the event fires.
    }
    long firstNanos = awaitTrigger(event) + event.delay().toNanos();
    firedEvents.add(
        new Event(
            event.index(),
            new Event.Trigger.At(Duration.ofNanos(firstNanos - startNanos)),
            Duration.ZERO,
            event.action(),
            event.selection(),
            event.duration(),
            event.stagger(),
            event.repeat(),
            event.expect()));
    for (int repetition = 0; repetition < event.repeat().count(); repetition++) {
      long dueNanos = firstNanos + repetition * event.repeat().interval().toNanos();
      Tasks.sleepUntil(dueNanos);
      var occurrence =
          new Occurrence(
              event, repetition, createSelector(event, repetition, dueNanos), historyClock, log);
      if (event.action() instanceof Action.Upgrade(Action.Build build)) {
        runSerialized(event, dueNanos, () -> upgradeHosts(occurrence, build));
      } else if (event.action() instanceof Action.Finalize) {
        runSerialized(event, dueNanos, () -> upgrades.finalizeLevel(occurrence));
      } else if (!(event.action() instanceof Action.Swap swap)) {
        injector.injectFault(occurrence);
      } else if (!event.repeat().serialize()) {
        startTask(event, () -> swaps.runSwap(occurrence, swap));
      } else if (!runSerializedSwap(occurrence, swap, dueNanos)) {
        return;
      }
    }
  }

  /** Selects the targets again, once the earlier restarts and removals are complete. */
  private void upgradeHosts(Occurrence due, Action.Build build)
      throws IOException, InterruptedException {
    upgrades.awaitStableGroup();
    TargetSelector selector = createSelector(due.event(), due.repetition(), System.nanoTime());
    upgrades.upgradeHosts(
        new Occurrence(due.event(), due.repetition(), selector, historyClock, log), build);
  }

  private boolean runSerializedSwap(Occurrence occurrence, Action.Swap swap, long dueNanos)
      throws IOException, InterruptedException {
    var hasEnded = new AtomicBoolean();
    runSerialized(
        occurrence.event(), dueNanos, () -> hasEnded.set(swaps.runSwap(occurrence, swap)));
    return hasEnded.get();
  }

  /**
   * Later events, and the end of the load, wait for as long as {@code task} exceeds its interval.
   */
  private void runSerialized(Event event, long dueNanos, Tasks.Task task)
      throws IOException, InterruptedException {
    long nextDueNanos = dueNanos + event.repeat().interval().toNanos();
    shifts.put(event.index(), () -> Math.max(0, System.nanoTime() - nextDueNanos));
    task.run();
    long shiftNanos = Math.max(0, System.nanoTime() - nextDueNanos);
    shifts.put(event.index(), () -> shiftNanos);
  }

  /**
   * Converts a scenario time, which the serialized swaps and the upgrades of earlier events may
   * have shifted.
   */
  private long shiftTime(long scenarioNanos, int eventIndex) {
    return startNanos
        + scenarioNanos
        + shifts.entrySet().stream()
            .filter(shift -> shift.getKey() < eventIndex)
            .mapToLong(shift -> shift.getValue().getAsLong())
            .sum();
  }

  /** Returns the time at which the trigger fired. */
  private long awaitTrigger(Event event) throws InterruptedException {
    switch (event.trigger()) {
      case Event.Trigger.At(Duration time) -> {
        long dueNanos;
        while ((dueNanos = shiftTime(time.toNanos(), event.index())) > System.nanoTime()) {
          Tasks.sleepUntil(dueNanos);
        }
        return dueNanos;
      }
      case Event.Trigger.On trigger -> {
        long notBeforeNanos = startNanos + trigger.notBefore().toNanos();
        Tasks.sleepUntil(notBeforeNanos);
        group.waitUntil(() -> hasFired(trigger, notBeforeNanos), NO_TIMEOUT);
        return System.nanoTime();
      }
    }
  }

  private boolean hasFired(Event.Trigger.On trigger, long notBeforeNanos) {
    Stream<SwapProgress> requests = group.listSwaps(trigger.swapId()).stream();
    return switch (trigger.condition()) {
      case SWAP_REQUESTED ->
          requests.anyMatch(swap -> swap.submittedNanos.isPresent() || swap.isOrdered());
      case SWAP_FIRST_ACTIVATED -> requests.anyMatch(swap -> !swap.activatedIndexes.isEmpty());
      case SWAP_HALF_ACTIVATED ->
          requests.anyMatch(
              swap ->
                  2 * swap.activatedIndexes.size() >= Math.max(1, group.listLocalView().size()));
      case SWAP_COMPLETED ->
          requests.anyMatch(
              swap ->
                  !swap.activatedIndexes.isEmpty()
                      && swap.activatedIndexes.containsAll(group.listLocalView()));
      case LEADER_CHANGED ->
          requests.anyMatch(swap -> group.getLeaderChangeCount() > swap.leaderChangeCountAtRequest);
      case MEMBERS_REMOVED -> group.getLastRemovalNanos() >= notBeforeNanos;
      case STATE_TRANSFER_STARTED -> group.getLastSnapshotNanos() >= notBeforeNanos;
    };
  }

  private TargetSelector createSelector(Event event, int repetition, long dueNanos) {
    Scenario scenario = workload.scenario();
    TargetSelector.GroupState state =
        event.trigger() instanceof Event.Trigger.On on
            ? group.captureState(on.swapId(), on.condition() == Event.Condition.LEADER_CHANGED)
            : group.captureState("", false);
    var view = new BitSet();
    state.view().forEach(view::set);
    // The complement keeps these seeds apart from those of the workload.
    long seed = Seeds.derive(Seeds.derive(~scenario.seed(), event.index()), repetition);
    return new TargetSelector(
        state,
        workload.rankSenders(view, dueNanos - startNanos),
        injector.getMinority(),
        scenario.membersPerHost(),
        seed,
        event.action() instanceof Action.Restart
            ? index -> !group.isLocal(index) || group.findProcess(index).isPresent()
            : group::isRunning,
        isControlRun);
  }
}
