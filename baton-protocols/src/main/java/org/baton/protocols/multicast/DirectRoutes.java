package org.baton.protocols.multicast;

import java.util.List;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.protocols.BuiltInFactory;
import org.baton.protocols.Rosters;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;

/** Each sender writes its own lane and sends its blocks to every member: one hop, n links. */
public final class DirectRoutes implements Routes {
  private final Peer self;
  private final List<Peer> otherMembers;

  DirectRoutes(Roster roster) {
    this.self = roster.getSelf();
    this.otherMembers = Rosters.exclude(roster.getMembers(), self.id());
  }

  @Override
  public List<Peer> getWriters() {
    return List.of(self);
  }

  @Override
  public int chooseRoute(BlockId block) {
    return 0;
  }

  @Override
  public List<Peer> getDestinations(BlockId block, int route) {
    return block.writerId() == self.id() ? otherMembers : List.of();
  }

  /** Creates the {@code direct} module. */
  public static final class Factory extends BuiltInFactory {
    public Factory() {
      super(ModuleKind.RELIABLE_MULTICAST, "direct", 32);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new RoutedMulticast(context, new DirectRoutes(roster));
    }
  }
}
