package org.baton.core.node.relay;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.node.leaf.LatenessMeter;
import org.baton.core.node.relay.RelayMessage.Probe;
import org.baton.core.node.relay.RelayMessage.ProbeAnswer;
import org.baton.core.service.Lanes;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Timer;

/**
 * Applies the test for leaves to the leader. A leader cuts only blocks that it holds, so no slot
 * shows that it is late. Each standby instead times how long the leader needs to hold its blocks.
 */
final class LeaderProbe {
  private final Clock clock;
  private final Lanes lanes;
  private final Channel<RelayMessage> channel;
  private final RelayTimeout timeout;
  private final Timer timer;

  // On a standby.
  private List<Peer> leader = List.of();
  private LatenessMeter leaderLateness = new LatenessMeter();
  private long serial;
  private Cut probedCut = Cut.EMPTY;
  private long nextProbeNanos;

  // On the leader, by standby.
  private final Map<Peer, Probe> unansweredProbes = new LinkedHashMap<>();
  private final Set<Peer> accusers = new HashSet<>();

  LeaderProbe(ModuleContext context, Channel<RelayMessage> channel, RelayTimeout timeout) {
    this.clock = context.require(Clock.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.channel = channel;
    this.timeout = timeout;
    this.timer = new Timer(context, this::repeatOverdueProbe);
  }

  /** This standby has a slot from {@code proposer}. */
  void setLeader(Peer proposer) {
    leader = List.of(proposer);
  }

  void onBlocksHeld() {
    probeIfDue();
    answerProbes();
  }

  /** Probes at most once in each timeout. */
  private void probeIfDue() {
    if (!leader.isEmpty() && !timer.isScheduled() && clock.getNanos() >= nextProbeNanos) {
      serial++;
      probedCut = lanes.getHeldCut();
      nextProbeNanos = clock.getNanos() + timeout.getLeaderNanos();
      sendProbe();
      timer.schedule(timeout.getLeaderNanos());
    }
  }

  void onAnswer(ProbeAnswer answer) {
    if (answer.serial() == serial) {
      timer.cancel();
    }
  }

  void onProbe(Peer standby, Probe probe) {
    if (probe.isLeaderSlow()) {
      accusers.add(standby);
    } else {
      accusers.remove(standby);
    }
    unansweredProbes.put(standby, probe);
    answerProbes();
  }

  private void answerProbes() {
    for (Peer standby : List.copyOf(unansweredProbes.keySet())) {
      Probe probe = requireNonNull(unansweredProbes.get(standby));
      if (holdsHalfOfLanes(probe.cut().lastBlocks())) {
        unansweredProbes.remove(standby);
        channel.send(standby, new ProbeAnswer(probe.serial()));
      }
    }
  }

  /** A slow standby finds every leader late, so all of {@code standbys} must agree. */
  boolean isLeaderSlow(List<Peer> standbys) {
    return !standbys.isEmpty() && accusers.containsAll(standbys);
  }

  /** Forgets the leader of an earlier round. */
  void reset() {
    leader = List.of();
    timer.cancel();
    unansweredProbes.clear();
    accusers.clear();
    leaderLateness = new LatenessMeter();
  }

  private void repeatOverdueProbe() {
    leaderLateness.recordLateness(timeout.getLeaderNanos(), clock.getNanos());
    sendProbe();
    // A leader that stays silent is a matter for the failover.
    if (clock.getNanos() - nextProbeNanos < TimingConfig.DEFAULT.getGracePeriodNanos()) {
      timer.schedule(timeout.getLeaderNanos());
    }
  }

  private void sendProbe() {
    channel.send(leader, new Probe(serial, probedCut, leaderLateness.isSlow(clock.getNanos())));
  }

  private boolean holdsHalfOfLanes(List<BlockId> lastBlocks) {
    long heldCount =
        lastBlocks.stream()
            .filter(last -> lanes.getHeldPosition(last.writerId()) >= last.sequence())
            .count();
    return 2 * heldCount >= lastBlocks.size();
  }
}
