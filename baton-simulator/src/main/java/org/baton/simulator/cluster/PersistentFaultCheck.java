package org.baton.simulator.cluster;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.api.Peer;
import org.baton.api.View;
import org.baton.checker.Invariant;

/**
 * Makes the current faults permanent, and demands progress if the members without a fault are a
 * majority. That finds a stall which would end with its fault.
 */
public final class PersistentFaultCheck {
  /** Twice the time for which the group waits for a blocked application. */
  private static final Duration ACCEPTANCE_TIMEOUT = Duration.ofSeconds(20);

  private final Cluster cluster;
  private final Map<SimulatedMember, Long> probeSequences = new HashMap<>();
  private final Set<Integer> faultyNodes;

  private PersistentFaultCheck(Cluster cluster) {
    this.cluster = cluster;
    faultyNodes = cluster.getFaults().persistAll();
  }

  /** The faults stay in effect until {@link FaultInjector#liftAll}. */
  public static void demandProgress(Cluster cluster) {
    new PersistentFaultCheck(cluster).run();
  }

  private void run() {
    if (faultyNodes.isEmpty() || !hasHealthyMajority()) {
      return;
    }
    cluster.getTotals().add("checks", "progress_during_faults", 1);
    if (!cluster.runUntil(this::probeHealthyMembers, ACCEPTANCE_TIMEOUT) && hasHealthyMajority()) {
      cluster.reportViolation(
          Invariant.NO_DEADLOCK.getKey(),
          "with faults only on the nodes %s, no message of %s was accepted in %d s"
              .formatted(
                  faultyNodes,
                  listHealthy().stream().filter(member -> !isProbeAccepted(member)).toList(),
                  ACCEPTANCE_TIMEOUT.toSeconds()));
    }
  }

  /** Sends one message from each healthy member, and tells whether all are accepted. */
  private boolean probeHealthyMembers() {
    List<SimulatedMember> members = listHealthy();
    for (SimulatedMember member : members) {
      if (probeSequences.getOrDefault(member, 0L) <= 0) {
        probeSequences.put(member, member.send(new byte[ProgressCheck.PROBE_BYTES]));
      }
    }
    return !members.isEmpty() && members.stream().allMatch(this::isProbeAccepted);
  }

  private boolean isProbeAccepted(SimulatedMember member) {
    long sequence = probeSequences.getOrDefault(member, 0L);
    return sequence > 0 && member.getAcceptedSequence() >= sequence;
  }

  private List<SimulatedMember> listHealthy() {
    return cluster.listActive().stream()
        .filter(it -> !faultyNodes.contains(it.getIndex()))
        .toList();
  }

  /** Tests the latest view of the healthy members, and each later one that any member knows. */
  private boolean hasHealthyMajority() {
    List<SimulatedMember> healthy = listHealthy();
    Set<Peer> peers = healthy.stream().map(SimulatedMember::getSelf).collect(Collectors.toSet());
    long viewId =
        healthy.stream().mapToLong(it -> it.getApplication().getView().id()).max().orElse(0);
    return cluster.getIncarnations().stream()
        .flatMap(it -> List.of(it.getApplication().getView(), it.getExecutedView()).stream())
        .filter(view -> view.id() >= viewId && !view.members().isEmpty())
        .allMatch(
            view ->
                2 * view.members().stream().filter(peers::contains).count() > view.members().size()
                    && !awaitsSecondCopy(view));
  }

  /** A view of one refuses sends until a healthy second member has joined. */
  private boolean awaitsSecondCopy(View view) {
    return view.members().size() == 1
        && cluster.getSettings().archive().filter(it -> it.memberCount() != 1).isPresent()
        && cluster.listRunning().stream()
            .filter(it -> !faultyNodes.contains(it.getIndex()) && !it.getApplication().hasJoined())
            .noneMatch(learner -> learner.getExecutedView().members().equals(view.members()));
  }
}
