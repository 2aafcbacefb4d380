package org.baton.core.node.swap;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.block.RunBatch;
import org.baton.core.block.SealedRun;
import org.baton.core.service.Lanes;
import org.baton.core.service.Leaves;
import org.baton.core.state.Quorums;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Clock;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/** Gives a module on trial its work, and judges the result on this member. */
interface TrialDriver extends ProtocolModule {
  long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  /** Returns what the module has yet to show, or null if it has passed. */
  @Nullable String findShortfall();

  /** A multicast module carries the coordinators' probe runs in private lanes. */
  final class Multicast implements TrialDriver {
    private static final int REQUIRED_BLOCKS = 5;
    private static final int PROBE_BYTES = 256;

    private final Roster roster;
    private final ReliableMulticast multicast;
    private final Lanes lanes;
    private final Leaves leaves;
    private final Timer timer;

    Multicast(ModuleContext context, Roster roster) {
      this.roster = roster;
      this.multicast = context.require(ReliableMulticast.SERVICE);
      this.lanes = context.require(Lanes.SERVICE);
      this.leaves = context.require(Leaves.SERVICE);
      this.timer = new Timer(context, this::sendProbe);
      context.subscribe(Leaves.SERVICE, (updated, _) -> multicast.updateRoles(updated));
    }

    @Override
    public void start() {
      leaves.findRoutingRoster().ifPresent(multicast::updateRoles);
      if (roster.getCoordinators().contains(roster.getSelf())) {
        sendProbe();
      }
    }

    @Override
    public @Nullable String findShortfall() {
      Lanes.Statistics statistics = lanes.getStatistics();
      long writtenCount = statistics.writtenPosition();
      long blockCount =
          statistics.receivedCount() + (isCommonWriter(writtenCount) ? writtenCount : 0);
      return blockCount < REQUIRED_BLOCKS
          ? "delivered " + blockCount + " of " + REQUIRED_BLOCKS + " probe blocks"
          : null;
    }

    /**
     * Tells whether this member's lane has the probes of most coordinators. Such a writer may have
     * nothing to receive. Any other member's own blocks do not show that the module forwards.
     */
    private boolean isCommonWriter(long writtenCount) {
      Set<Long> senderIds = new HashSet<>();
      for (long sequence = 1; sequence <= writtenCount; sequence++) {
        Block block = lanes.getBlock(new BlockId(roster.getSelf().id(), sequence));
        for (int runIndex = 0; runIndex < block.getRunCount(); runIndex++) {
          senderIds.add(block.getSenderId(runIndex));
        }
      }
      return Quorums.isMajority(senderIds.size(), roster.getCoordinators().size());
    }

    private void sendProbe() {
      ByteBuffer message =
          ByteBuffer.allocate(PROBE_BYTES).putInt(PROBE_BYTES - SealedRun.LENGTH_BYTES);
      // The delivery filter drops sequence 0, even if a module passes a probe to a live instance.
      multicast.multicast(RunBatch.createProbe(roster.getSelf(), message.clear()));
      timer.schedule(PROBE_INTERVAL_NANOS);
    }
  }

  /** A detector runs for long enough to time out once, and its suspicions are counted. */
  final class Detector implements TrialDriver, FailureDetector.Events {
    private static final long OBSERVATION_NANOS = MILLISECONDS.toNanos(250);

    private final Roster roster;
    private final Clock clock;
    private final Set<Peer> suspects = new HashSet<>();
    private final long startNanos;

    Detector(ModuleContext context, Roster roster) {
      this.roster = roster;
      this.clock = context.require(Clock.SERVICE);
      this.startNanos = clock.getNanos();
      context.subscribe(FailureDetector.SERVICE, this);
    }

    @Override
    public @Nullable String findShortfall() {
      if (clock.getNanos() - startNanos < OBSERVATION_NANOS) {
        return "is still under observation";
      }
      // The log is live, so a majority of the voters is running.
      return suspects.size() > roster.getVoters().size() - roster.getMajority()
          ? "suspects " + suspects.size() + " of " + roster.getVoters().size() + " voters"
          : null;
    }

    @Override
    public void onSuspect(Peer member) {
      if (roster.isVoter(member.id())) {
        suspects.add(member);
      }
    }

    @Override
    public void onTrust(Peer member) {
      suspects.remove(member);
    }
  }
}
