package org.baton.core.node.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.core.service.SlotExchange;
import org.baton.core.service.SyncedSlots;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.Node;
import org.baton.core.system.ChannelIds;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Timer;

/**
 * Sends decisions and durable points downward, until they cover the last slot for which this node
 * is responsible.
 *
 * <p>Only the archives need a decision at once, because no member delivers a slot before they have
 * synced it. The other nodes get it with the durable point or the next slot, which saves each a
 * frame and a wake-up.
 */
final class DecisionSender {
  /** Well below the time after which a node pulls a decision. */
  private static final long MAX_DEFERRAL_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos() / 2;

  record DurableSlot(long index) {}

  private final SlotExchange log;
  private final SyncedSlots syncedSlots;
  private final Channel<DurableSlot> channel;
  private final Timer timer;
  private final Timer deferralTimer;
  private List<Peer> destinations = List.of();

  private List<Peer> relays = List.of();
  private List<Peer> archivingNodes = List.of();
  private boolean hasArchiveLinks;
  private Optional<Durability> durability = Optional.empty();

  /** The last executed slot that waits for a sync. */
  private long syncingIndex;

  private long coveredIndex;
  private long sentIndex;

  /** The last slot that this node has sent, unless it has announced that as durable. */
  private long unannouncedIndex;

  DecisionSender(ModuleContext context) {
    this.log = context.require(SlotExchange.SERVICE);
    this.timer = new Timer(context, this::sendDecision);
    this.deferralTimer = new Timer(context, this::sendDecisionToAll);
    this.syncedSlots = context.require(SyncedSlots.SERVICE);
    this.channel =
        new Channel<>(
            context,
            ChannelIds.DURABLE_POINTS,
            DurableSlot.class,
            (_, slot) -> syncedSlots.learnSyncedSlot(slot.index()));
    context.subscribe(SyncedSlots.SERVICE, this::announceDurableSlot);
  }

  /** The archiving members can change without a new roster. */
  void updateArchives(GroupState state) {
    hasArchiveLinks = state.membership().nodes().size() <= RelayGroups.MAX_COORDINATOR_LINK_COUNT;
    if (!state.durability().equals(durability)) {
      durability = state.durability();
      archivingNodes =
          durability.stream()
              .flatMap(it -> it.collectArchivingIds().stream())
              .flatMap(memberId -> state.membership().findNodeOf(memberId).stream())
              .map(Node::toPeer)
              .toList();
    }
  }

  void setRelays(List<Peer> newRelays) {
    relays = newRelays;
  }

  void recordExecuted(ExecutedSlot slot) {
    syncingIndex = slot.getMessageCount() > 0 ? slot.getSlotIndex() : 0;
  }

  /** Sends each decision up to {@code slotIndex} to {@code newDestinations}. */
  void coverSlot(long slotIndex, List<Peer> newDestinations) {
    coveredIndex = Math.max(coveredIndex, slotIndex);
    unannouncedIndex = coveredIndex;
    destinations = newDestinations;
    onDecided();
  }

  /** Defers to the queued handlers, because a slot that they send carries the decision for free. */
  void onDecided() {
    if (sentIndex < coveredIndex && sentIndex < log.getDecidedIndex()) {
      timer.scheduleIfIdle(0);
    }
  }

  /** Sends the pending decision, which may have ended an epoch, and forgets the covered slots. */
  void flushAndReset() {
    flushDecision();
    syncingIndex = 0;
    coveredIndex = 0;
    sentIndex = 0;
  }

  private void announceDurableSlot(long slotIndex) {
    if (unannouncedIndex > 0) {
      flushDecision();
      channel.send(destinations, new DurableSlot(slotIndex));
    }
    if (slotIndex >= unannouncedIndex) {
      unannouncedIndex = 0;
    }
  }

  private void flushDecision() {
    if (timer.isScheduled() || deferralTimer.isScheduled()) {
      timer.cancel();
      sendDecisionToAll();
    }
  }

  private void sendDecision() {
    if (archivingNodes.isEmpty()
        || syncingIndex != log.getDecidedIndex()
        || unannouncedIndex == 0) {
      sendDecisionToAll();
      return;
    }
    sentIndex = syncingIndex;
    log.sendDecision(listUrgentNodes());
    deferralTimer.scheduleIfIdle(MAX_DEFERRAL_NANOS);
  }

  private void sendDecisionToAll() {
    deferralTimer.cancel();
    sentIndex = log.getDecidedIndex();
    log.sendDecision(destinations);
  }

  /** A proposer that has links to the archives saves them the hop over their relays. */
  private List<Peer> listUrgentNodes() {
    if (hasArchiveLinks && !relays.isEmpty() && destinations.contains(relays.getFirst())) {
      return archivingNodes;
    }
    List<Peer> urgent = new ArrayList<>(destinations);
    urgent.removeIf(node -> !archivingNodes.contains(node) && !relays.contains(node));
    return urgent;
  }
}
