package org.baton.simulator.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.FaultInjector;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.SeededRandom;
import org.jspecify.annotations.Nullable;

/** Injects faults at random times, or just after a milestone, mostly on members that have roles. */
final class FaultSchedule {
  private static final long TRIGGER_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Skipping most rare frames lets a trigger reach the later steps of an exchange. */
  private static final double RARE_FRAME_SHARE = 0.2;

  /** A pause that follows another this closely forms one longer silence with it. */
  private static final long MILD_PAUSE_GAP_NANOS = MILLISECONDS.toNanos(1500);

  private final Cluster cluster;
  private final FaultInjector faults;
  private final RunSettings settings;
  private final SeededRandom random;
  private final FaultPeriod period;
  private final Map<Milestone, Long> triggerDeadlines = new EnumMap<>(Milestone.class);
  private final RareFrameFilter rareFrames = new RareFrameFilter();
  private long nextMildPauseNanos;

  FaultSchedule(Cluster cluster, RunSettings settings, long endNanos) {
    this.cluster = cluster;
    this.faults = cluster.getFaults();
    this.settings = settings;
    this.random = cluster.getWorld().splitRandom();
    this.period = new FaultPeriod(cluster, endNanos);
  }

  void start() {
    cluster.setObserver(this::onMilestone);
    cluster.getWorld().getNetwork().setInterceptor(this::observeFrame);
    scheduleNext();
    if (!cluster.listDelegates().isEmpty() && settings.profile() != Profile.MILD) {
      new DelegateSchedule(cluster, period, this::canRemove).start();
    }
  }

  private void scheduleNext() {
    period.schedule(
        random.nextExponential((double) settings.meanFaultInterval().toNanos()),
        () -> {
          if (random.nextBoolean(settings.triggerRate())) {
            armTriggers();
          } else {
            injectFault(null);
          }
          scheduleNext();
        });
  }

  /** The first of several milestones triggers the fault, since most are rare at any one time. */
  private void armTriggers() {
    for (Milestone milestone : random.sample(List.of(Milestone.values()), 4)) {
      if (milestone != Milestone.OWN_MESSAGE_DELIVERED || random.nextBoolean(0.4)) {
        triggerDeadlines.put(milestone, getNanos() + TRIGGER_TIMEOUT_NANOS);
      }
    }
  }

  private Frame observeFrame(Frame frame) {
    // A second group has higher indexes.
    if (frame.source().getNodeIndex() < cluster.getMembers().size()
        && rareFrames.recordAndTest(frame, getNanos())
        && random.nextBoolean(RARE_FRAME_SHARE)) {
      onMilestone(Milestone.RARE_FRAME, cluster.getMembers().get(frame.source().getNodeIndex()));
    }
    return frame;
  }

  private void onMilestone(Milestone milestone, SimulatedMember member) {
    if (getNanos() < triggerDeadlines.getOrDefault(milestone, 0L)) {
      triggerDeadlines.clear();
      cluster.getTotals().add("triggers", milestone.name(), 1);
      period.schedule(random.nextNanos(0.001, 100), () -> injectFault(member));
    }
  }

  private void injectFault(@Nullable SimulatedMember trigger) {
    List<SimulatedMember> running = cluster.listRunning();
    if (running.isEmpty()) {
      return;
    }
    SimulatedMember target = chooseTarget(trigger, running);
    FaultKind kind = random.choose(settings.faultKinds());
    inject(kind, target, running);
    // A second fault at the time when the first one's recovery is under way.
    if (settings.profile() != Profile.MILD && random.nextBoolean(0.3)) {
      period.schedule(random.nextNanos(1, 500), () -> injectFault(null));
    } else if (random.nextBoolean(settings.triggerRate() / 3)) {
      triggerDeadlines.put(Milestone.RARE_FRAME, getNanos() + TRIGGER_TIMEOUT_NANOS);
    }
  }

  private SimulatedMember chooseTarget(
      @Nullable SimulatedMember trigger, List<SimulatedMember> running) {
    if (trigger != null && trigger.isRunning() && random.nextBoolean(0.5)) {
      return trigger;
    }
    List<SimulatedMember> coordinators = cluster.listCoordinators();
    double coordinatorShare = settings.profile() == Profile.LEADER_CHURN ? 0.85 : 0.5;
    if (coordinators.isEmpty() || !random.nextBoolean(coordinatorShare)) {
      return random.choose(running);
    }
    return random.nextBoolean(0.5) ? coordinators.getFirst() : random.choose(coordinators);
  }

  private SimulatedMember choosePeer(SimulatedMember member, List<SimulatedMember> running) {
    SimulatedMember peer = chooseTarget(null, running);
    return peer.equals(member) ? running.get((running.indexOf(peer) + 1) % running.size()) : peer;
  }

  private void inject(FaultKind kind, SimulatedMember target, List<SimulatedMember> running) {
    Duration duration = drawDuration(settings.maxFaultMillis() / 20, settings.maxFaultMillis());
    switch (kind) {
      case CRASH, SILENT_CRASH -> crash(target, kind == FaultKind.SILENT_CRASH, running);
      case RESTART -> restartAny();
      case JOIN -> faults.join();
      case LEAVE -> {
        if (target.isActive() && target.canCall() && canRemove(target)) {
          faults.leave(target);
        }
      }
      case PAUSE -> pause(List.of(target), duration);
      case GROUP_PAUSE -> pause(drawGroup(target, running), duration);
      case STARVE -> faults.starve(target, drawDuration(10, 600), duration);
      case DELAY -> faults.delay(target, drawDuration(20, 600), duration);
      case ISOLATE -> faults.partition(List.of(target), random.nextBoolean(0.3), duration);
      case PARTITION, ONE_WAY_PARTITION ->
          faults.partition(drawGroup(target, running), kind != FaultKind.PARTITION, duration);
      case BROKEN_LINK -> {
        if (random.nextBoolean(0.1)) {
          faults.rejectConnections(target, duration);
        } else {
          faults.breakLink(target, choosePeer(target, running), random.nextBoolean(0.5), duration);
        }
      }
      case BROKEN_LINKS ->
          faults.breakLinks(
              random.nextLogUniform(0.15, 0.6), random.getGenerator().nextLong(), duration);
      case MUTE ->
          faults.partition(
              cluster.getMembers().stream().filter(member -> !member.equals(target)).toList(),
              true,
              duration);
      case DEGRADED_NETWORK ->
          faults.degradeNetwork(random.nextLogUniform(0.05, 0.6), 0.05, 0.2, duration);
      case SLOW_CONSUMER -> faults.slowConsumer(target, drawDuration(0.5, 20), duration);
      case BLOCKED_CONSUMER -> faults.blockConsumer(target, duration);
    }
  }

  /** Sometimes crashes several members at once, and sometimes restarts them soon after. */
  private void crash(SimulatedMember target, boolean silent, List<SimulatedMember> running) {
    for (SimulatedMember member :
        random.nextBoolean(0.2) ? drawGroup(target, running) : List.of(target)) {
      if (canRemove(member)) {
        faults.crash(member, silent);
        if (random.nextBoolean(0.5)) {
          period.schedule(random.nextNanos(1, 5000), () -> restart(member));
        }
      }
    }
  }

  private void restartAny() {
    random
        .sample(cluster.getMembers().stream().filter(member -> !member.isRunning()).toList(), 1)
        .forEach(this::restart);
  }

  private void restart(SimulatedMember member) {
    if (cluster.getMembers().contains(member)) {
      faults.restart(member);
    }
  }

  private void pause(List<SimulatedMember> members, Duration duration) {
    if (settings.profile() != Profile.MILD) {
      members.forEach(member -> faults.pause(member, duration));
    } else if (getNanos() >= nextMildPauseNanos) {
      Duration mildDuration = random.nextBoolean(0.5) ? Duration.ofSeconds(1) : duration;
      nextMildPauseNanos = getNanos() + mildDuration.toNanos() + MILD_PAUSE_GAP_NANOS;
      members.forEach(member -> faults.pause(member, mildDuration));
    }
  }

  /** Tells whether each view that a running member has keeps a majority without {@code target}. */
  private boolean canRemove(SimulatedMember target) {
    Set<Peer> remaining =
        cluster.listActive().stream()
            .filter(member -> !member.equals(target))
            .map(SimulatedMember::getSelf)
            .collect(Collectors.toSet());
    if (!settings.protectsMajority()) {
      return !remaining.isEmpty();
    }
    return remaining.size() >= 2
        && cluster.listRunning().stream()
            .map(member -> member.getExecutedView().members())
            .filter(voters -> !voters.isEmpty())
            .allMatch(
                voters -> 2 * voters.stream().filter(remaining::contains).count() > voters.size());
  }

  private List<SimulatedMember> drawGroup(SimulatedMember target, List<SimulatedMember> running) {
    int size = random.nextBoolean(0.3) ? running.size() / 2 : random.nextInt(1, running.size());
    return Stream.concat(Stream.of(target), random.sample(running, size).stream())
        .distinct()
        .limit(Math.max(size, 1))
        .toList();
  }

  private Duration drawDuration(double minMillis, double maxMillis) {
    return Duration.ofNanos(random.nextNanos(minMillis, maxMillis));
  }

  private long getNanos() {
    return cluster.getWorld().getNanos();
  }
}
