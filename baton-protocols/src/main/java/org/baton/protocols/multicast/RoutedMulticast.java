package org.baton.protocols.multicast;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.protocols.Rosters;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.BlockRoute;
import org.baton.spi.service.BlockStore;
import org.baton.spi.service.Clock;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Run;

/** A multicast module that forwards each block along the {@link Routes} with which it started. */
final class RoutedMulticast implements ProtocolModule, ReliableMulticast {
  private static final int RELAY_ID = 1;
  private static final int MAX_CACHED_OVERLAYS = 8;

  private final Function<Roster, Routes> routesFactory;
  private final BiFunction<Roster, List<Peer>, WriterSelector> selectorFactory;
  private final Clock clock;
  private final BlockStore store;
  private final Listener<BlockStore.Relay> relay;
  private final SequencedMap<BlockRoute.RoleRanks, Routes> routesByRoles =
      new LinkedHashMap<>(2 * MAX_CACHED_OVERLAYS, 1, /* accessOrder= */ true);
  private Roster roster;
  private BlockRoute.RoleRanks roles;
  private WriterSelector writerSelector;

  RoutedMulticast(
      ModuleContext context,
      Roster roster,
      Function<Roster, Routes> routesFactory,
      BiFunction<Roster, List<Peer>, WriterSelector> selectorFactory) {
    this.routesFactory = routesFactory;
    this.selectorFactory = selectorFactory;
    this.roster = roster;
    this.roles = BlockRoute.RoleRanks.of(roster);
    this.writerSelector = selectorFactory.apply(roster, getRoutes(roles).getWriters());
    this.clock = context.require(Clock.SERVICE);
    this.store = context.require(BlockStore.SERVICE);
    this.relay = context.listen(BlockStore.SERVICE, RELAY_ID, (block, _, _) -> onBlock(block));
    context.provide(ReliableMulticast.SERVICE, this);
  }

  @Override
  public void start() {
    connectNeighbors();
  }

  @Override
  public void updateRoles(Roster newRoster) {
    BlockRoute.RoleRanks newRoles = BlockRoute.RoleRanks.of(newRoster);
    if (!newRoles.equals(roles)) {
      roster = newRoster;
      roles = newRoles;
      writerSelector = selectorFactory.apply(roster, getRoutes(roles).getWriters());
      connectNeighbors();
    }
  }

  @Override
  public void multicast(Run run) {
    run.getOverdueWriter()
        .ifPresent(writer -> writerSelector.avoidWriter(writer, clock.getNanos()));
    store.append(
        run,
        writerSelector.selectWriter(run.getByteCount(), store.hasLaneBacklog(), clock.getNanos()));
  }

  @Override
  public void disseminate(BlockId block) {
    startRoute(block, 0);
  }

  @Override
  public void reroute(BlockId block) {
    Optional<BlockRoute> lastRoute = store.findRoute(block, relay);
    if (lastRoute.isEmpty() || dependsOnIneligibleMember(lastRoute.get())) {
      startRoute(block, 1 + lastRoute.map(BlockRoute::attempt).orElse(0));
    }
  }

  private boolean dependsOnIneligibleMember(BlockRoute route) {
    Peer origin = route.getOrigin(roster);
    Routes routes = getRoutes(route.roles());
    return roster.getDemotedMembers().stream()
        .anyMatch(member -> routes.isRelay(member, origin, route.index()));
  }

  private void startRoute(BlockId block, int attempt) {
    int ownRank = roster.getRank(roster.getSelf().id());
    forwardBlock(
        block, new BlockRoute(attempt, ownRank, getRoutes(roles).chooseRoute(block), roles));
  }

  private void onBlock(BlockId block) {
    store.findRoute(block, relay).ifPresent(route -> forwardBlock(block, route));
  }

  private void forwardBlock(BlockId block, BlockRoute route) {
    List<Peer> destinations =
        getRoutes(route.roles()).getDestinations(route.getOrigin(roster), route.index());
    if (!destinations.isEmpty()) {
      store.forward(block, destinations, route, relay);
    }
  }

  /** The successor of a writer takes over many links at once, so it opens them in advance. */
  private void connectNeighbors() {
    if (roster.isFullyConnected()) {
      return;
    }
    Routes current = getRoutes(roles);
    List<Peer> demoted = new ArrayList<>(roster.getDemotedMembers());
    demoted.addAll(Rosters.exclude(current.getWriters(), roster.getLeader().id()));
    Routes successors =
        routesFactory.apply(
            roster.withRoles(
                new Roles(roster.getCoordinators(), demoted), roster.getArchiveMembers()));
    store.keepConnected(
        Stream.of(current, successors).flatMap(this::streamNeighbors).distinct().toList());
  }

  private Stream<Peer> streamNeighbors(Routes routes) {
    return Stream.concat(
        routes.streamNeighbors(), WriterSelector.streamNeighbors(roster, routes.getWriters()));
  }

  private Routes getRoutes(BlockRoute.RoleRanks routeRoles) {
    Routes routes = routesByRoles.get(routeRoles);
    if (routes == null) {
      routes = routesFactory.apply(routeRoles.applyTo(roster));
      routesByRoles.put(routeRoles, routes);
      if (routesByRoles.size() > MAX_CACHED_OVERLAYS) {
        routesByRoles.pollFirstEntry();
      }
    }
    return routes;
  }
}
