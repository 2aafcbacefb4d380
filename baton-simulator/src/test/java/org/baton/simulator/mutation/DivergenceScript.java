package org.baton.simulator.mutation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.api.SwapRequest;
import org.baton.core.state.Features;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.simulator.Scripts;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Violation;
import org.baton.testing.SourcePatch;

/** Makes one node execute a command wrongly. It runs inside a {@link MutatedStack}. */
public final class DivergenceScript implements BiFunction<Long, String, List<String>> {
  static final SourcePatch PATCH =
      new SourcePatch(
          "node/execution/DeliveryModule",
          "GroupState state = transition.state();",
          "GroupState state = %s.distortState(self, before.state(), transition.state());"
              .formatted(DivergenceScript.class.getName()));

  private static final String CAUSE = "its replicated state after slot";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final AtomicReference<Target> TARGET = new AtomicReference<>();

  enum Fault {
    /** A difference within an epoch. */
    FORGOTTEN_RELEASES,
    REVERSED_VIEW,
    MISSED_VIEW
  }

  private record Target(String host, Fault fault) {}

  public DivergenceScript() {}

  public static GroupState distortState(Peer node, GroupState before, GroupState after) {
    Target target = TARGET.get();
    if (target == null || !target.host().equals(node.host()) || after.equals(before)) {
      return after;
    }
    Membership next = after.membership();
    boolean changesView = !next.voters().equals(before.membership().voters());
    return switch (target.fault()) {
      case FORGOTTEN_RELEASES ->
          new GroupState(
              next,
              after.deployment(),
              after.durability(),
              after.shutdown(),
              Features.UNRECORDED,
              after.settings());
      case REVERSED_VIEW ->
          changesView
              ? after.withMembers(
                  new Membership(
                      next.epoch(),
                      next.voters().reversed(),
                      next.learners(),
                      next.roles(),
                      next.departures(),
                      next.nodes()),
                  after.durability())
              : after;
      case MISSED_VIEW -> changesView ? before : after;
    };
  }

  /** {@code argument} has a {@link Fault}, and the rank of the diverging coordinator. */
  @Override
  public List<String> apply(Long seed, String argument) {
    String[] words = argument.split(" ", -1);
    TARGET.set(null);
    ClusterSettings settings =
        ClusterSettings.of(10)
            .withHostCount(5)
            .withArchive(new ClusterSettings.Archive(3, 1 << 20));
    return new Simulation(
            seed, settings, Boolean.getBoolean("baton.trace") ? System.out::println : null)
            .run(
                Scripts.addLoad(
                    cluster ->
                        runScript(cluster, Fault.valueOf(words[0]), Integer.parseInt(words[1]))))
            .violations()
            .stream()
            .map(Violation::toString)
            // The checker reports every member that has failed.
            .filter(it -> !it.contains(CAUSE) && !it.contains("did not terminate with EVICTED"))
            .toList();
  }

  private static void runScript(Cluster cluster, Fault fault, int rank) {
    cluster.runFor(Duration.ofSeconds(1));
    cluster.expectFailures(CAUSE);
    cluster.forbidEvictions();
    Peer faulty = cluster.listCoordinators().get(rank).getSelf();
    List<SimulatedMember> diverging =
        cluster.listActive().stream()
            .filter(it -> it.getSelf().host().equals(faulty.host()))
            .toList();
    List<SimulatedMember> others = new ArrayList<>(cluster.listActive());
    others.removeAll(diverging);
    TARGET.set(new Target(faulty.host(), fault));
    if (fault == Fault.FORGOTTEN_RELEASES) {
      var _ =
          others
              .getFirst()
              .swap(
                  cluster.createSwap(
                      SwapRequest.Mode.DRY_RUN, List.of(MemberConfig.DEFAULT_MODULES.getFirst())));
    } else {
      cluster.getFaults().leave(others.removeLast());
    }
    Scripts.awaitCondition(
        cluster,
        "the end of the diverging members",
        () -> diverging.stream().noneMatch(SimulatedMember::isRunning),
        TIMEOUT);
    Scripts.awaitCondition(
        cluster,
        "their removal",
        () -> diverging.stream().allMatch(it -> Scripts.isRemoved(cluster, it)),
        TIMEOUT);
    if (!cluster.listActive().equals(others)
        || !diverging.stream()
            .allMatch(it -> it.getApplication().getTermination().detail().startsWith(CAUSE))) {
      cluster.reportViolation(
          "divergence", "expected only " + diverging + " to fail, with the cause");
    }
  }
}
