package org.baton.protocols.multicast;

import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.BlockStore;
import org.baton.spi.service.Clock;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Run;

/** A multicast module that forwards every block along static {@link Routes}. */
final class RoutedMulticast implements ProtocolModule, ReliableMulticast {
  private static final int RELAY_ID = 1;

  private final Routes routes;
  private final boolean sharesBlocks;
  private final WriterSelector writerSelector;
  private final Clock clock;
  private final BlockStore store;
  private final Listener<BlockStore.Relay> relay;

  RoutedMulticast(ModuleContext context, Routes routes) {
    this(context, routes, false);
  }

  /** With {@code sharesBlocks}, the routes need to reach only one member of each host. */
  RoutedMulticast(ModuleContext context, Routes routes, boolean sharesBlocks) {
    this.sharesBlocks = sharesBlocks;
    this.routes = routes;
    this.writerSelector = new WriterSelector(routes.getWriters());
    this.clock = context.require(Clock.SERVICE);
    this.store = context.require(BlockStore.SERVICE);
    this.relay =
        context.listen(
            BlockStore.SERVICE, RELAY_ID, (block, route, _) -> forwardBlock(block, route));
    context.provide(ReliableMulticast.SERVICE, this);
  }

  /** Reads the maximum number of writers. */
  static int getMaxLaneCount(Parameters parameters) {
    return parameters.getInt("lanes", 8, 1, 16);
  }

  @Override
  public void multicast(Run run) {
    run.getOverdueWriter()
        .ifPresent(writer -> writerSelector.avoidWriter(writer, clock.getNanos()));
    store.append(run, writerSelector.selectWriter(run.getByteCount(), clock.getNanos()));
  }

  @Override
  public void disseminate(BlockId block) {
    forwardBlock(block, routes.chooseRoute(block));
  }

  private void forwardBlock(BlockId block, int route) {
    List<Peer> destinations = routes.getDestinations(block, route);
    if (!destinations.isEmpty()) {
      store.forward(block, destinations, route, relay);
    }
    if (sharesBlocks) {
      store.share(block);
    }
  }
}
