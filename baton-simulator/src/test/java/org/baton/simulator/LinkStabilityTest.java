package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.ProcessCosts;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.SimulatedProcess;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The links that the removal of one node changes. {@code -Dbaton.members=1000} sets the size. */
@Execution(ExecutionMode.SAME_THREAD)
final class LinkStabilityTest {
  private static final int MEMBER_COUNT = Integer.getInteger("baton.members", 140);

  /** The fan-out of a tree: one node may get all children of the removed one. */
  private static final int MAX_NEW_LINK_COUNT = 8;

  private record Link(Peer lower, Peer higher) {
    static Link between(Peer first, Peer second) {
      return first.id() < second.id() ? new Link(first, second) : new Link(second, first);
    }
  }

  private final Set<Link> standbyLinks = new HashSet<>();
  private final Set<Link> usedLinks = new HashSet<>();

  @ParameterizedTest
  @CsvSource({"striped-tree, heartbeat", "grid, swim", "mesh, phi-accrual"})
  void removalNeedsFewNewLinksOnAnyMember(String multicast, String detector) {
    List<ModuleSpec> modules =
        List.of(
            ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, multicast),
            ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, detector));
    Outcome outcome =
        new Simulation(1, ClusterSettings.of(MEMBER_COUNT).withModules(modules), null)
            .run(
                cluster -> {
                  cluster.getWorld().setCosts(process -> new LinkRecorder(cluster, process));
                  cluster.startInitialMembers();
                },
                cluster -> {
                  List<SimulatedMember> ordinary = Scripts.listOrdinaryByRank(cluster);
                  int coordinatorCount = MEMBER_COUNT - ordinary.size();
                  // A plain node, a relay of slots, and a writer.
                  for (int rank : List.of(MEMBER_COUNT / 2 + 1, 31, coordinatorCount + 1)) {
                    removeMember(cluster, ordinary.get(rank - coordinatorCount), multicast, rank);
                  }
                });
    assertThat(outcome.violations()).isEmpty();
  }

  private void removeMember(Cluster cluster, SimulatedMember member, String multicast, int rank) {
    cluster.getWorkload().start(Workload.Settings.steady(100));
    usedLinks.clear();
    cluster.runFor(Duration.ofMillis(500));
    Set<Link> openLinks = new HashSet<>(usedLinks);
    openLinks.addAll(standbyLinks);

    cluster.getFaults().crash(member, false);
    Scripts.awaitCondition(
        cluster, () -> Scripts.isRemoved(cluster, member), Duration.ofSeconds(5));
    SeededRandom random = cluster.getWorld().splitRandom();
    cluster.listActive().forEach(sender -> sender.send(random.nextBytes(64)));
    cluster.runFor(Duration.ofSeconds(1));

    Map<Peer, Long> newLinkCounts =
        usedLinks.stream()
            .filter(link -> !openLinks.contains(link))
            .map(link -> List.of(link.lower(), link.higher()))
            .filter(ends -> !ends.contains(member.getSelf()))
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(peer -> peer, Collectors.counting()));
    System.out.printf(
        "%d members, %s, rank %d: at most %d new links on a member%n",
        MEMBER_COUNT, multicast, rank, newLinkCounts.values().stream().reduce(0L, Math::max));
    assertThat(newLinkCounts.entrySet())
        .as("new links after the removal of rank %d", rank)
        .filteredOn(entry -> entry.getValue() > MAX_NEW_LINK_COUNT)
        .isEmpty();
  }

  private final class LinkRecorder implements ProcessCosts {
    private final Cluster cluster;
    private final Peer self;
    private final List<Link> ownStandbyLinks = new ArrayList<>();
    private long declarationNanos;

    LinkRecorder(Cluster cluster, SimulatedProcess process) {
      this.cluster = cluster;
      this.self = process.getSelf();
    }

    @Override
    public void transmitFrame(Frame frame, Consumer<Frame> network) {
      usedLinks.add(Link.between(self, frame.destination()));
      network.accept(frame);
    }

    /** Each list of standby peers replaces the previous one. The end with the lower id connects. */
    @Override
    public void openConnections(Peer peer) {
      if (declarationNanos != cluster.getWorld().getNanos()) {
        declarationNanos = cluster.getWorld().getNanos();
        ownStandbyLinks.forEach(standbyLinks::remove);
        ownStandbyLinks.clear();
      }
      if (self.id() < peer.id()) {
        ownStandbyLinks.add(new Link(self, peer));
        standbyLinks.add(ownStandbyLinks.getLast());
      }
    }
  }
}
