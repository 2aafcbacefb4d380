package org.baton.protocols.multicast;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.protocols.BuiltInFactory;
import org.baton.protocols.Rosters;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;

/**
 * One tree per lane, with disjoint interior members (Castro et al., SplitStream). Each member
 * relays one lane to about as many children as there are lanes, so it sends about what it receives.
 */
public final class StripedTreeRoutes implements Routes {

  private record Lane(Peer root, List<Peer> ownChildren) {}

  private final Peer self;
  private final List<Lane> lanes = new ArrayList<>();
  private final int preferredLane;

  StripedTreeRoutes(Roster members, Nodes nodes, int maxLaneCount) {
    this.self = members.getSelf();
    Roster roster = nodes.getRoster();
    int width = getLaneCount(roster, maxLaneCount);
    int laneCount = getLaneCount(members, maxLaneCount);
    List<List<Peer>> columns = splitIntoColumns(roster.getVoters(), width);
    Predicate<Peer> isRelay = createRelayFilter(roster);
    List<List<Peer>> relays =
        columns.stream().map(column -> column.stream().filter(isRelay).toList()).toList();
    int maxRelayCount = relays.stream().mapToInt(List::size).max().orElseThrow();

    int ownRank = members.getRank(self.id());
    int ownLane = -1;
    // Few nodes with many members have more lanes than columns.
    for (int index = 0; index < laneCount; index++) {
      int column = index % width;
      // A column that lost most of its relays would overload the rest, so it has no lane.
      if (2 * relays.get(column).size() >= maxRelayCount) {

        StripeTree tree = new StripeTree(roster, width, columns.get(column), relays.get(column));
        lanes.add(createLane(tree, nodes, index));
        boolean writesOwnLane = ownLane >= 0 && lanes.get(ownLane).root().equals(self);
        if (!writesOwnLane
            && (index == ownRank % laneCount || lanes.getLast().root().equals(self))) {
          ownLane = lanes.size() - 1;
        }
      }
    }
    this.preferredLane = ownLane >= 0 ? ownLane : ownRank / laneCount % lanes.size();
  }

  private static int getLaneCount(Roster roster, int maxLaneCount) {
    return Math.clamp(roster.getVoters().size() / 2, 1, maxLaneCount);
  }

  private Lane createLane(StripeTree tree, Nodes nodes, int index) {
    Peer ownNode = nodes.getRoster().getSelf();
    List<Peer> children =
        nodes.getServer(ownNode, index).equals(self) ? tree.getChildren(ownNode) : List.of();
    return new Lane(
        nodes.getServer(tree.getRoot(), index),
        children.stream().map(child -> nodes.getServer(child, index)).toList());
  }

  private static List<List<Peer>> splitIntoColumns(List<Peer> voters, int width) {
    List<List<Peer>> columns = Stream.<List<Peer>>generate(ArrayList::new).limit(width).toList();
    for (int rank = 0; rank < voters.size(); rank++) {
      columns.get(rank % width).add(voters.get(rank));
    }
    return columns;
  }

  private static Predicate<Peer> createRelayFilter(Roster roster) {
    List<Peer> voters = roster.getVoters();
    boolean sparesBusyMembers =
        Rosters.canSpareRelays(roster)
            && voters.stream()
                    .filter(voter -> roster.isEligible(voter) && !Rosters.isBusy(roster, voter))
                    .count()
                > voters.size() / 4;
    return member ->
        roster.isEligible(member) && !(sparesBusyMembers && Rosters.isBusy(roster, member));
  }

  @Override
  public List<Peer> getWriters() {
    List<Peer> writers = new ArrayList<>(lanes.stream().map(Lane::root).toList());
    Collections.rotate(writers, -preferredLane);
    return writers.stream().distinct().toList();
  }

  @Override
  public int chooseRoute(BlockId block) {
    return preferredLane;
  }

  @Override
  public List<Peer> getDestinations(BlockId block, int route) {
    Lane lane = lanes.get(route);
    if (block.writerId() == lane.root().id()) {
      return lane.ownChildren();
    }
    // Another instance chose this writer. It sends to the root, and is skipped on the way down.
    if (block.writerId() == self.id()) {
      return Stream.concat(Stream.of(lane.root()), lane.ownChildren().stream()).toList();
    }
    return Rosters.exclude(lane.ownChildren(), block.writerId());
  }

  /** Creates the {@code striped-tree} module. */
  public static final class Factory extends BuiltInFactory {
    public Factory() {
      super(ModuleKind.RELIABLE_MULTICAST, "striped-tree", MAX_GROUP_SIZE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      int maxLaneCount = RoutedMulticast.getMaxLaneCount(parameters);
      return new RoutedMulticast(
          context, new StripedTreeRoutes(roster, Nodes.ofMembers(roster), maxLaneCount));
    }
  }

  /** Creates the {@code host-shared} module, whose trees connect hosts. */
  public static final class HostSharedFactory extends BuiltInFactory {
    public HostSharedFactory() {
      super(ModuleKind.RELIABLE_MULTICAST, "host-shared", MAX_GROUP_SIZE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      int maxLaneCount = RoutedMulticast.getMaxLaneCount(parameters);
      return new RoutedMulticast(
          context, new StripedTreeRoutes(roster, Nodes.ofHosts(roster), maxLaneCount), true);
    }
  }
}
