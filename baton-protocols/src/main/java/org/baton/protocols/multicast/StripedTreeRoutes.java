package org.baton.protocols.multicast;

import java.util.ArrayList;
import java.util.List;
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
 * One tree per lane, with different interior members (Castro et al., SplitStream). Each member
 * relays one lane to about as many children as there are lanes, so it sends about what it receives.
 */
public final class StripedTreeRoutes implements Routes {
  private final Peer self;
  private final List<StripeTree> trees;
  private final List<Peer> writers;
  private final int ownTreeIndex;

  StripedTreeRoutes(Roster roster, int maxLaneCount) {

    this.self = roster.getSelf();
    this.trees = createTrees(roster, maxLaneCount);
    this.writers = trees.stream().map(StripeTree::root).toList();
    this.ownTreeIndex = WriterSelector.getPreferredIndex(roster, writers, self);
  }

  private static List<StripeTree> createTrees(Roster roster, int maxLaneCount) {
    List<Peer> relays = listRelays(roster);
    // Where all links are open, a roster change may rebuild every tree for an even load.
    return roster.isFullyConnected()
        ? StripeTree.createBalanced(roster, relays, maxLaneCount)
        : createColumnTrees(roster, relays, maxLaneCount);
  }

  private static List<Peer> listRelays(Roster roster) {
    List<Peer> eligible = Rosters.listEligible(roster);
    List<Peer> idle = eligible.stream().filter(it -> !Rosters.isBusy(roster, it)).toList();
    return Rosters.canSpareRelays(roster) && idle.size() > roster.getVoters().size() / 4
        ? idle
        : Stream.concat(idle.stream(), eligible.stream()).distinct().toList();
  }

  /** A column that lost most of its relays would overload the rest, so it has no lane. */
  private static List<StripeTree> createColumnTrees(Roster roster, List<Peer> relays, int width) {
    List<List<Peer>> columns = Stream.<List<Peer>>generate(ArrayList::new).limit(width).toList();
    relays.forEach(relay -> columns.get(roster.getPosition(relay) % width).add(relay));
    int maxRelayCount = columns.stream().mapToInt(List::size).max().orElseThrow();
    return columns.stream()
        .filter(column -> 2 * column.size() >= maxRelayCount)
        .map(column -> new ColumnTreeBuilder(roster, width, column).build())
        .toList();
  }

  @Override
  public List<Peer> getWriters() {
    return writers;
  }

  @Override
  public int chooseRoute(BlockId block) {
    return ownTreeIndex;
  }

  @Override
  public List<Peer> getDestinations(Peer origin, int route) {
    StripeTree tree = trees.get(route);
    List<Peer> children = tree.getChildren(self);
    if (origin.equals(tree.root())) {
      return children;
    }
    // Any other origin sends to the root, and is skipped on the way down.
    return origin.equals(self)
        ? Stream.concat(Stream.of(tree.root()), children.stream()).toList()
        : Rosters.exclude(children, origin.id());
  }

  @Override
  public boolean isRelay(Peer member, Peer origin, int route) {
    return !trees.get(route).getChildren(member).isEmpty();
  }

  @Override
  public Stream<Peer> streamNeighbors() {
    return trees.stream()
        .flatMap(
            tree -> Stream.concat(tree.findParent(self).stream(), tree.getChildren(self).stream()));
  }

  /** Creates the {@code striped-tree} module. */
  public static class Factory extends BuiltInFactory {
    public Factory() {
      this("striped-tree");
    }

    private Factory(String name) {
      super(ModuleKind.RELIABLE_MULTICAST, name, MAX_GROUP_SIZE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      int maxLaneCount = Routes.readMaxLaneCount(parameters);
      return new RoutedMulticast(
          context, roster, it -> new StripedTreeRoutes(it, maxLaneCount), WriterSelector::new);
    }
  }

  /** Creates the same module under its alias {@code host-shared}. */
  public static final class HostSharedFactory extends Factory {
    public HostSharedFactory() {
      super("host-shared");
    }
  }
}
