package org.baton.core.node.takeover;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.service.DelegateAddress;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.PeerLiveness;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a successor known: directly to the nodes that exchange frames with this one, and through
 * the log to all others. The log also gets the zone of each delegate.
 *
 * <p>A node without decisions learns of no takeover from the log, and may know only stopped
 * delegates. It therefore addresses all members of one silent node after another.
 */
public final class DelegateAnnouncer implements ProtocolModule, Group.Events {
  private static final long RETRY_INTERVAL_NANOS = TimingConfig.DEFAULT.getResponseTimeoutNanos();
  private static final long SEARCH_INTERVAL_NANOS =
      TimingConfig.DEFAULT.getHeartbeatIntervalNanos();
  private static final long STALL_TIMEOUT_NANOS = TimingConfig.DEFAULT.getGracePeriodNanos();

  private final DelegateAddress self;
  private final String zone;
  private final NodeNetwork network;
  private final Clock clock;
  private final PeerLiveness liveness;
  private final GroupLog log;
  private final Timer announcementTimer;
  private final Timer zoneTimer;
  private final Timer searchTimer;
  private final Backoff backoff = new Backoff(TimingConfig.DEFAULT.getStallTimeoutNanos());
  private @Nullable Membership membership;
  private List<Peer> sharedNodes = List.of();
  private int searchCount;

  public DelegateAnnouncer(
      ModuleContext context, DelegateAddress self, String zone, NodeNetwork network) {
    this.self = self;
    this.zone = zone;
    this.zoneTimer = new Timer(context, this::announceZone);
    this.network = network;
    this.clock = context.require(Clock.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.announcementTimer = new Timer(context, this::announceTerm);
    this.searchTimer = new Timer(context, this::searchDelegates);
    context.subscribe(Group.SERVICE, this);
    context.subscribe(NodeMembers.SERVICE, (_, request) -> onRequest(request));
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    if (state.membership().equals(membership)) {
      return;
    }
    membership = state.membership();
    network.updateMembership(membership);
    sharedNodes =
        membership.nodes().stream()
            .map(Node::toPeer)
            .filter(node -> node.id() != self.nodeId() && network.hasSuccessor(node))
            .toList();
    Node ownNode = membership.findNode(self.nodeId()).orElseThrow();
    if (state.getLevel() >= 2 && !ownNode.zone().equals(zone)) {
      zoneTimer.schedule(0);
    } else {
      zoneTimer.cancel();
    }
    if (ownNode.term() < self.term()) {
      // The last attempt may have gone to a leader that this state replaces.
      announcementTimer.schedule(0);
    } else {
      announcementTimer.cancel();
    }
    if (sharedNodes.isEmpty()) {
      searchTimer.cancel();
    } else {
      searchTimer.scheduleIfIdle(STALL_TIMEOUT_NANOS);
    }
  }

  private void onRequest(NodeRequest request) {
    if (request instanceof NodeRequest.Redirect(DelegateAddress sender)) {
      network.redirect(sender);
    }
  }

  private void announceTerm() {
    List<Peer> coordinators = requireNonNull(membership).getNodeRoles().coordinators();
    Stream.concat(coordinators.stream(), network.getLinkedNodes().stream())
        .distinct()
        .filter(node -> node.id() != self.nodeId() && !network.isInformed(node))
        .forEach(node -> network.announceTo(node, NodeNetwork.LINKED_MEMBER_COUNT));
    log.submit(new Command.RecordDelegate(self.nodeId(), self.term(), self.delegate().id()));
    announcementTimer.schedule(backoff.recordAttempt(RETRY_INTERVAL_NANOS));
  }

  private void announceZone() {
    log.submit(new Command.RecordZone(self.nodeId(), self.term(), zone));
    zoneTimer.schedule(SEARCH_INTERVAL_NANOS);
  }

  private void searchDelegates() {
    long recentNanos = clock.getNanos() - STALL_TIMEOUT_NANOS;
    if (log.getProgress().lastProgressNanos() > recentNanos) {
      searchTimer.schedule(STALL_TIMEOUT_NANOS);
      return;
    }
    List<Peer> silentNodes = sharedNodes.stream().filter(it -> !liveness.isResponsive(it)).toList();
    if (!silentNodes.isEmpty()) {
      Peer node = silentNodes.get(Math.floorMod(searchCount++, silentNodes.size()));
      network.announceTo(node, Integer.MAX_VALUE);
    }
    searchTimer.schedule(SEARCH_INTERVAL_NANOS);
  }
}
