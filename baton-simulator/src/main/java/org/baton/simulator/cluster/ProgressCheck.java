package org.baton.simulator.cluster;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.MemberStatus;
import org.baton.api.Peer;
import org.baton.api.Refusal;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.checker.Invariant;

/** The liveness checks, for a group whose faults have been lifted. */
public final class ProgressCheck {
  /** The states in which a correct group can end. */
  enum Ending {
    CONVERGED,
    LAST_MEMBER_LEFT,
    MAJORITY_CRASHED,
    MAJORITY_CRASHED_AFTER_UNANNOUNCED_EVICTION
  }

  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(60);

  /** Long enough to finish a decided view change, and then to notice a missing majority. */
  private static final Duration MAJORITY_LOSS_TIMEOUT = Duration.ofSeconds(10);

  static final int PROBE_BYTES = 16;

  private final Cluster cluster;

  public ProgressCheck(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Runs until the members agree and have no pending work, and ends the run if they never do. */
  public void awaitConvergence() {
    if (!cluster.runUntil(() -> findObstacle().isEmpty(), CONVERGENCE_TIMEOUT)) {
      throw abortWithoutProgress();
    }
  }

  /**
   * Demands that the group converges and then accepts a message from every member. If crashes have
   * destroyed the majority of its view, or its only member has left, demands that it accepts
   * nothing instead. A member that needs a second copy must refuse sends until another has joined.
   */
  Ending demandProgress() {
    long lossDeadlineNanos = cluster.getWorld().getNanos() + MAJORITY_LOSS_TIMEOUT.toNanos();
    cluster.runUntil(
        () ->
            findObstacle().isEmpty()
                || (cluster.getWorld().getNanos() >= lossDeadlineNanos && hasGroupEnded()),
        CONVERGENCE_TIMEOUT);
    if (findObstacle().isPresent()) {
      if (!hasGroupEnded()) {
        throw abortWithoutProgress();
      }
      demandRefusals();
      if (hasLastMemberLeft() || isShutDown()) {
        return Ending.LAST_MEMBER_LEFT;
      }
      return hasCrashedMajority(getLastAnnouncedView()) || !hasUnannouncedEviction()
          ? Ending.MAJORITY_CRASHED
          : Ending.MAJORITY_CRASHED_AFTER_UNANNOUNCED_EVICTION;
    }
    if (cluster.listRunning().size() == 1
        && cluster.getSettings().archive().filter(it -> it.memberCount() != 1).isPresent()) {
      demandRefusals();
      cluster.getFaults().join();
      awaitConvergence();
    }
    for (SimulatedMember member : cluster.listRunning()) {
      long result = member.send(new byte[PROBE_BYTES]);
      if (result < 0) {
        cluster.reportViolation(
            Invariant.NO_DEADLOCK.getKey(),
            member + " refuses a send in a healthy group: " + Refusal.fromCode(result));
      }
    }
    ArchiveHostCheck.demandSpread(cluster);
    awaitConvergence();
    return Ending.CONVERGED;
  }

  private boolean hasGroupEnded() {
    return isMajorityLost() || hasLastMemberLeft() || isShutDown();
  }

  private boolean isShutDown() {
    return cluster.getIncarnations().stream().anyMatch(SimulatedMember::hasRequestedShutdown)
        && cluster.getMembers().stream()
            .map(member -> member.getApplication().getTermination())
            .allMatch(it -> it != null && it.cause() == Termination.Cause.SHUT_DOWN);
  }

  private boolean hasLastMemberLeft() {
    List<Peer> members = getLastAnnouncedView().members();
    return cluster.getIncarnations().stream()
        .filter(member -> members.equals(List.of(member.getSelf())))
        .flatMap(member -> Stream.ofNullable(member.getApplication().getTermination()))
        .anyMatch(termination -> termination.cause() == Termination.Cause.LEFT);
  }

  private boolean hasUnannouncedEviction() {
    List<Peer> announced = getLastAnnouncedView().members();
    return cluster.getIncarnations().stream()
        .flatMap(member -> member.listExecutedDepartures().stream())
        .anyMatch(departure -> !departure.voluntary() && announced.contains(departure.member()));
  }

  private View getLastAnnouncedView() {
    return cluster.getIncarnations().stream()
        .map(member -> member.getApplication().getView())
        .max(Comparator.comparingLong(View::id))
        .orElseThrow();
  }

  private void demandRefusals() {
    cluster.runFor(Duration.ofSeconds(5));
    long acceptedCount = countAccepted();
    for (SimulatedMember member : cluster.listRunning()) {
      if (member.send(new byte[PROBE_BYTES]) > 0) {
        cluster.reportViolation(
            Invariant.MAJORITY_REQUIRED.getKey(), member + " queues a send without a majority");
      }
    }
    cluster.runFor(Duration.ofSeconds(1));
    if (countAccepted() != acceptedCount) {
      cluster.reportViolation(
          Invariant.MAJORITY_REQUIRED.getKey(), "a message was accepted without a majority");
    }
  }

  private long countAccepted() {
    return cluster.listRunning().stream().mapToLong(SimulatedMember::getAcceptedSequence).sum();
  }

  /**
   * Tells whether half of the survivors' latest view, or of a later view that only crashed members
   * knew, has crashed. Members that terminated by the protocol's own decision do not count, so an
   * eviction or a leave that strands the group is still a liveness violation.
   */
  private boolean isMajorityLost() {
    return listLatestViews().stream().anyMatch(this::hasCrashedMajority);
  }

  /** Returns the survivors' latest view, and the later ones that only crashed members knew. */
  List<View> listLatestViews() {
    return listViewsSince(
        cluster.listRunning().stream()
            .mapToLong(member -> member.getStatus().view().id())
            .max()
            .orElse(0));
  }

  private List<View> listViewsSince(long firstViewId) {
    return cluster.getIncarnations().stream()
        .map(member -> member.getStatus().view())
        .filter(view -> view.id() >= firstViewId && !view.members().isEmpty())
        .distinct()
        .toList();
  }

  /**
   * Tells whether half of the latest view that {@code survivor} knows of, or of a later one, has
   * crashed.
   */
  boolean isMajorityLost(SimulatedMember survivor) {
    return listViewsSince(survivor.getStatus().view().id()).stream()
        .anyMatch(this::hasCrashedMajority);
  }

  private boolean hasCrashedMajority(View view) {
    long crashedCount =
        cluster.getIncarnations().stream()
            .filter(it -> it.getProcess().isCrashed() && view.members().contains(it.getSelf()))
            .count();
    return 2 * crashedCount >= view.members().size();
  }

  private Optional<String> findObstacle() {
    List<SimulatedMember> members = cluster.listRunning();
    if (members.isEmpty() || cluster.hasPendingRejoin()) {
      return Optional.of("no member is running, or an evicted member has not rejoined");
    }
    SimulatedApplication first = members.getFirst().getApplication();
    Set<Peer> running = members.stream().map(SimulatedMember::getSelf).collect(Collectors.toSet());
    if (!running.equals(Set.copyOf(first.getView().members()))) {
      return Optional.of(
          "%s has %s, but the running members are %s"
              .formatted(members.getFirst(), first.getView(), members));
    }
    for (SimulatedMember member : members) {
      Optional<String> obstacle = member.findPendingWork().or(() -> findLag(member, first));
      if (obstacle.isPresent()) {
        return obstacle;
      }
    }
    // An automatic rollback has no pending request, and changes no index.
    return members.stream().map(member -> member.getStatus().modules()).distinct().count() > 1
        ? Optional.of("the members have different modules")
        : Optional.empty();
  }

  private static Optional<String> findLag(SimulatedMember member, SimulatedApplication reference) {
    SimulatedApplication application = member.getApplication();
    MemberStatus status = member.getStatus();
    if (application.getView().id() != reference.getView().id()
        || application.getLastIndex() != reference.getLastIndex()
        || application.getLastIndex() != status.orderedIndex()) {
      return Optional.of(
          "%s is at view %d and index %d of %d, and another member at view %d and index %d"
              .formatted(
                  member,
                  application.getView().id(),
                  application.getLastIndex(),
                  status.orderedIndex(),
                  reference.getView().id(),
                  reference.getLastIndex()));
    }
    if (!status.hasMajority()) {
      return Optional.of(member + " reports that it has no majority");
    }
    Set<String> openSwapIds = new TreeSet<>();
    for (SwapRecord swap : application.getSwaps()) {
      if (swap.state() == SwapRecord.State.PREPARING) {
        openSwapIds.add(swap.id());
      } else {
        openSwapIds.remove(swap.id());
      }
    }
    return openSwapIds.stream().findFirst().map(id -> member + " has no outcome of " + id);
  }

  private RuntimeException abortWithoutProgress() {
    return cluster.abort(
        Invariant.NO_DEADLOCK.getKey(),
        "after %d s without faults, %s"
            .formatted(CONVERGENCE_TIMEOUT.toSeconds(), findObstacle().orElseThrow()));
  }
}
