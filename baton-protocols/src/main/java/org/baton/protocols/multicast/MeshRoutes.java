package org.baton.protocols.multicast;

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
 * Each writer sends its blocks straight to every member: one hop, and no relay that can be slow.
 */
public final class MeshRoutes implements Routes {
  /** Each writer adds blocks, and each block costs every member a frame. */
  private static final int MAX_WRITER_COUNT = 64;

  private final Peer self;
  private final List<Peer> writers;
  private final List<Peer> otherMembers;

  MeshRoutes(Roster roster) {
    this.self = roster.getSelf();
    this.otherMembers = Rosters.exclude(roster.getMembers(), self.id());
    // A power of two, so that few departures change the rows.
    int rowWidth =
        Integer.highestOneBit(2 * Math.ceilDiv(roster.getPositionCount(), MAX_WRITER_COUNT) - 1);
    this.writers =
        roster.splitIntoRows(rowWidth).stream()
            .flatMap(row -> row.stream().filter(roster::isEligible).limit(1))
            .toList();
  }

  @Override
  public List<Peer> getWriters() {
    return writers;
  }

  @Override
  public int chooseRoute(BlockId block) {
    return 0;
  }

  @Override
  public List<Peer> getDestinations(Peer origin, int route) {
    return origin.equals(self) ? otherMembers : List.of();
  }

  @Override
  public boolean isRelay(Peer member, Peer origin, int route) {
    return member.equals(origin);
  }

  @Override
  public Stream<Peer> streamNeighbors() {
    return (writers.contains(self) ? otherMembers : writers).stream();
  }

  /** Creates the {@code mesh} module, whose writers take equal shares of all runs. */
  public static final class Factory extends BuiltInFactory {
    public Factory() {
      super(ModuleKind.RELIABLE_MULTICAST, "mesh", MAX_GROUP_SIZE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new RoutedMulticast(context, roster, MeshRoutes::new, WriterSelector::new);
    }
  }

  /** Creates the {@code direct} module, in which an eligible sender writes all of its own runs. */
  public static final class DirectFactory extends BuiltInFactory {
    public DirectFactory() {
      super(ModuleKind.RELIABLE_MULTICAST, "direct", 32);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new RoutedMulticast(
          context, roster, MeshRoutes::new, WriterSelector::withoutBalancing);
    }
  }
}
