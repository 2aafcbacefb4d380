package org.baton.core.node.health;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.service.Lanes;
import org.baton.core.service.LinkChecks;
import org.baton.core.system.BulkChannel;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.RelayedChannel;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/** Provides {@link LinkChecks}. It sends nothing unless the leader doubts the multicast module. */
final class LinkChecker implements LinkChecks {
  /** A check needs two round trips. */
  private static final long TIMEOUT_NANOS = TimingConfig.DEFAULT.getPersistentFaultNanos();

  sealed interface Message {}

  /** With {@code followsFailure}, a node also forgets what it has held against the module. */
  record Request(long checkId, boolean followsFailure) implements Message {}

  record Confirmation(long checkId) implements Message {}

  /** Travels on the connection of the blocks. */
  record Probe(long checkId, boolean isReply) {}

  private final Clock clock;
  private final Lanes lanes;
  private final RelayedChannel<Message> channel;
  private final BulkChannel<Probe> probes;
  private final Runnable onLinkFailure;
  private final Set<Peer> awaitedVoters = new LinkedHashSet<>();
  private final Set<Peer> awaitedDestinations = new LinkedHashSet<>();
  private @Nullable Roster roster;
  private @Nullable Peer requester;
  private long requestedCheckId;

  /** Also the id of this leader's latest check. */
  private long startNanos = Long.MIN_VALUE / 2;

  private boolean hasPassed;

  LinkChecker(ModuleContext context, Runnable onLinkFailure) {
    this.clock = context.require(Clock.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.channel =
        new RelayedChannel<>(context, ChannelIds.LINK_CHECKS, Message.class, this::onMessage);
    this.probes =
        new BulkChannel<>(
            context,
            ChannelIds.LINK_PROBES,
            Probe.class,
            (source, probe, _) -> onProbe(source, probe));
    this.onLinkFailure = onLinkFailure;
    context.provide(LinkChecks.SERVICE, this);
  }

  void updateRoster(Roster newRoster) {
    roster = newRoster;
  }

  @Override
  public void startCheck() {
    if (roster == null || (!awaitedVoters.isEmpty() && !hasExpired())) {
      return;
    }
    boolean followsFailure = !awaitedVoters.isEmpty();
    hasPassed &= !hasExpired();
    startNanos = clock.getNanos();
    awaitedVoters.clear();
    awaitedVoters.addAll(roster.getVoters());
    channel.send(roster.getVoters(), new Request(startNanos, followsFailure));
  }

  @Override
  public boolean areLinksWorking() {
    return hasPassed && !hasExpired();
  }

  private boolean hasExpired() {
    return clock.getNanos() - startNanos >= TIMEOUT_NANOS;
  }

  private void onMessage(Peer source, Message message) {
    switch (message) {
      case Request request -> probeDestinations(source, request);
      case Confirmation(long checkId) ->
          hasPassed |=
              checkId == startNanos && awaitedVoters.remove(source) && awaitedVoters.isEmpty();
    }
  }

  private void probeDestinations(Peer source, Request request) {
    Roster current = roster;
    if (current == null) {
      return;
    }
    if (request.followsFailure()) {
      onLinkFailure.run();
    }
    requester = source;
    requestedCheckId = request.checkId();
    awaitedDestinations.clear();
    awaitedDestinations.add(current.getSelf());
    lanes.listRouteDestinations().stream()
        .filter(peer -> current.isVoter(peer.id()))
        .forEach(awaitedDestinations::add);
    probes.send(
        List.copyOf(awaitedDestinations),
        new Probe(requestedCheckId, false),
        Unpooled.EMPTY_BUFFER);
  }

  private void onProbe(Peer source, Probe probe) {
    if (!probe.isReply()) {
      probes.send(List.of(source), new Probe(probe.checkId(), true), Unpooled.EMPTY_BUFFER);
    } else if (probe.checkId() == requestedCheckId
        && awaitedDestinations.remove(source)
        && awaitedDestinations.isEmpty()) {
      channel.send(requireNonNull(requester), new Confirmation(requestedCheckId));
    }
  }
}
