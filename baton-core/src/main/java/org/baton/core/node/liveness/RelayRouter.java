package org.baton.core.node.liveness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.core.node.relay.RelayGroups;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.system.RelayedTransport;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Provides {@link RelayedTransport}. A node that observes all others reaches them through the log's
 * relays, and they answer on the same path. Each relay bundles what it forwards.
 *
 * <p>A destination is reached directly for a while after it or its relay was overdue, so no relay's
 * fault can make another node look silent.
 */
final class RelayRouter implements RelayedTransport {

  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  /** A bundle is sent once it has this size, which keeps it below the limit of a message. */
  private static final int MAX_BUNDLE_BYTES = 64 << 10;

  record Envelope(
      long sourceId, List<Long> destinationIds, long moduleId, int listenerIndex, byte[] message) {}

  record Bundle(List<Envelope> envelopes) {}

  private record ReturnPath(Peer relay, long expiryNanos) {}

  private final ModuleContext context;
  private final Peer self;
  private final LivenessTable table;
  private final Clock clock;
  private final Transport transport;
  private final Channel<Bundle> channel;
  private final Timer flushTimer;
  private final Counters.Counter forwardedMessages;
  private final Map<Peer, List<Envelope>> bundles = new LinkedHashMap<>();
  private final Map<Peer, ReturnPath> returnPaths = new HashMap<>();
  private final Map<Peer, Long> overdueNanos = new HashMap<>();
  private Map<Peer, Peer> relays = Map.of();
  private @Nullable Roster roster;

  RelayRouter(ModuleContext context, LocalMember local, LivenessTable table) {
    this.context = context;
    this.self = local.self();
    this.table = table;
    this.clock = context.require(Clock.SERVICE);
    this.transport = context.require(Transport.SERVICE);
    this.channel = new Channel<>(context, ChannelIds.RELAYED_BUNDLES, Bundle.class, this::onBundle);
    this.flushTimer = new Timer(context, this::flushBundles);
    this.forwardedMessages = local.counters().register("control_messages_relayed");
    context.provide(RelayedTransport.SERVICE, this);
  }

  void updateRoutes(Roster newRoster, boolean observesAllNodes) {
    roster = newRoster;
    returnPaths.keySet().removeIf(node -> newRoster.getRank(node.id()) < 0);
    overdueNanos.keySet().removeIf(node -> newRoster.getRank(node.id()) < 0);
    relays =
        observesAllNodes && newRoster.getMembers().size() > RelayGroups.MAX_COORDINATOR_LINK_COUNT
            ? assignRelays(newRoster)
            : Map.of();
  }

  /** {@code source} has sent a probe, which may have come directly because its relay has failed. */
  void confirmReturnPath(Peer source, boolean isRelayed) {
    if (!isRelayed) {
      returnPaths.remove(source);
    }
  }

  boolean isRelayed(Peer destination) {
    return findRelay(destination) != null;
  }

  @Override
  public void send(List<Peer> destinations, Listener<Transport.Receiver> listener, byte[] message) {
    List<Peer> directDestinations = new ArrayList<>();
    Map<Peer, List<Long>> idsByRelay = new LinkedHashMap<>();
    for (Peer destination : destinations) {
      Peer relay = findRelay(destination);
      if (relay == null) {
        directDestinations.add(destination);
      } else {
        idsByRelay.computeIfAbsent(relay, _ -> new ArrayList<>()).add(destination.id());
      }
    }
    if (!directDestinations.isEmpty()) {
      transport.send(directDestinations, listener, message);
    }
    idsByRelay.forEach(
        (relay, ids) -> {
          addEnvelope(
              relay, new Envelope(self.id(), ids, listener.moduleId(), listener.index(), message));
          flushTimer.schedule(0);
        });
  }

  private static Map<Peer, Peer> assignRelays(Roster roster) {
    Map<Peer, Peer> relays = new HashMap<>();
    for (List<Peer> group : RelayGroups.listGroups(roster)) {
      if (!group.contains(roster.getSelf())) {
        group.stream().skip(1).forEach(node -> relays.put(node, group.getFirst()));
      }
    }
    return relays;
  }

  private @Nullable Peer findRelay(Peer destination) {
    if (relays.isEmpty()) {
      ReturnPath path = returnPaths.get(destination);
      return path != null && clock.getNanos() < path.expiryNanos() ? path.relay() : null;
    }
    Peer relay = relays.get(destination);
    return relay == null || wasOverdue(destination) || wasOverdue(relay) ? null : relay;
  }

  private boolean wasOverdue(Peer node) {
    if (table.isOverdue(node)) {
      overdueNanos.put(node, clock.getNanos());
    }
    return clock.getNanos() - overdueNanos.getOrDefault(node, PeerState.NEVER)
        < TIMING.getProbationNanos();
  }

  private void onBundle(Peer sender, Bundle bundle) {
    if (roster == null) {
      return;
    }
    for (Envelope envelope : bundle.envelopes()) {
      Peer source = roster.findMember(envelope.sourceId());
      if (sender.equals(source)) {
        forwardEnvelope(envelope, roster);
      } else if (source != null) {
        long expiryNanos = clock.getNanos() + table.getTiming().getStallTimeoutNanos();
        returnPaths.put(source, new ReturnPath(sender, expiryNanos));
        var listener =
            new Listener<Transport.Receiver>(envelope.moduleId(), envelope.listenerIndex());
        context
            .getReplier(RelayedTransport.SERVICE, listener)
            .onMessage(source, envelope.message());
      }
    }
  }

  private void forwardEnvelope(Envelope envelope, Roster current) {
    Envelope forwarded =
        new Envelope(
            envelope.sourceId(),
            List.of(),
            envelope.moduleId(),
            envelope.listenerIndex(),
            envelope.message());
    for (long destinationId : envelope.destinationIds()) {
      Peer destination = current.findMember(destinationId);
      if (destination != null) {
        forwardedMessages.increment();
        addEnvelope(destination, forwarded);
      }
    }
    flushTimer.scheduleIfIdle(TIMING.getBatchDelayNanos());
  }

  private void addEnvelope(Peer nextHop, Envelope envelope) {
    List<Envelope> envelopes = bundles.computeIfAbsent(nextHop, _ -> new ArrayList<>());
    envelopes.add(envelope);
    if (envelopes.stream().mapToInt(it -> it.message().length).sum() >= MAX_BUNDLE_BYTES) {
      channel.send(nextHop, new Bundle(envelopes));
      bundles.remove(nextHop);
    }
  }

  private void flushBundles() {
    bundles.forEach((nextHop, envelopes) -> channel.send(nextHop, new Bundle(envelopes)));
    bundles.clear();
  }
}
