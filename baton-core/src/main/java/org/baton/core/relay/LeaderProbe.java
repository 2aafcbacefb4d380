package org.baton.core.relay;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.core.block.Lanes;
import org.baton.core.leaf.LatenessMeter;
import org.baton.core.relay.RelayMessage.Probe;
import org.baton.core.relay.RelayMessage.ProbeAnswer;
import org.baton.core.relay.RelayMessage.ProbeOverdue;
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
  private Probe lastProbe = new Probe(0, Cut.EMPTY);
  private long nextProbeNanos;

  // On the leader, by standby.
  private final Map<Peer, Probe> unansweredProbes = new LinkedHashMap<>();
  private final Map<Peer, LatenessMeter> ownLateness = new HashMap<>();

  LeaderProbe(ModuleContext context, Channel<RelayMessage> channel, RelayTimeout timeout) {
    this.clock = context.require(Clock.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.channel = channel;
    this.timeout = timeout;
    this.timer = new Timer(context, this::reportOverdueAnswer);
  }

  /** Probes the leader from which this standby has a slot, at most once in each timeout. */
  void probeIfDue(Peer proposer) {
    if (!timer.isScheduled() && clock.getNanos() >= nextProbeNanos) {
      leader = List.of(proposer);
      lastProbe = new Probe(lastProbe.serial() + 1, lanes.getHeldCut());
      nextProbeNanos = clock.getNanos() + timeout.getNanos();
      channel.send(leader, lastProbe);
      timer.schedule(timeout.getNanos());
    }
  }

  void onAnswer(ProbeAnswer answer) {
    if (answer.serial() == lastProbe.serial()) {
      timer.cancel();
    }
  }

  void onProbe(Peer standby, Probe probe) {
    unansweredProbes.put(standby, probe);
    answerProbes();
  }

  void onOverdue(Peer standby, ProbeOverdue overdue) {
    ownLateness
        .computeIfAbsent(standby, _ -> new LatenessMeter())
        .recordLateness(overdue.waitNanos(), clock.getNanos());
    onProbe(standby, overdue.probe());
  }

  void answerProbes() {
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
    return !standbys.isEmpty()
        && standbys.stream()
            .map(standby -> Optional.ofNullable(ownLateness.get(standby)))
            .allMatch(meter -> meter.isPresent() && meter.get().isSlow(clock.getNanos()));
  }

  /** Forgets the leader of an earlier round. */
  void reset() {
    timer.cancel();
    unansweredProbes.clear();
    ownLateness.clear();
  }

  private void reportOverdueAnswer() {
    channel.send(leader, new ProbeOverdue(lastProbe, timeout.getNanos()));
    // A leader that stays silent is a matter for the failover.
    if (clock.getNanos() - nextProbeNanos < TimingConfig.DEFAULT.getGracePeriodNanos()) {
      timer.schedule(timeout.getNanos());
    }
  }

  private boolean holdsHalfOfLanes(List<BlockId> lastBlocks) {
    long heldCount =
        lastBlocks.stream()
            .filter(last -> lanes.getHeldPosition(last.writerId()) >= last.sequence())
            .count();
    return 2 * heldCount >= lastBlocks.size();
  }
}
