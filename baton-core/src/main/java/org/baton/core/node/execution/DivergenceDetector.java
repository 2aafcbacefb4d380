package org.baton.core.node.execution;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.core.service.NodeStream;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.Slot;
import org.baton.core.slot.StateHashes;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Ends this node if its replicated state differs from the majority's. The proposer may be the one
 * that is wrong, so a slot with another hash only stops the execution until the voters have named
 * theirs. See journal/decisions/feature-levels.md.
 */
final class DivergenceDetector {
  private static final Logger LOG = PlainTextLogger.getLogger(DivergenceDetector.class);
  private static final long RETRY_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();
  private static final long EPOCH_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** The sender's hash after {@code slotIndex}. */
  record Claim(long slotIndex, int hash, boolean requestsAnswer) {}

  private final LocalMember local;
  private final StateHashes hashes;
  private final NodeStream stream;
  private final Supplier<Roster> roster;
  private final Runnable onResumed;
  private final Channel<Claim> channel;
  private final Timer retryTimer;
  private final Timer epochTimer;
  private final Set<Peer> agreeingNodes = new HashSet<>();
  private final Set<Peer> differingNodes = new HashSet<>();

  /** This node's side of the open dispute. */
  private @Nullable Claim disputed;

  /** A proposer's hash that the majority has contradicted. */
  private Optional<Integer> refutedHash = Optional.empty();

  private Optional<Integer> blockingHash = Optional.empty();
  private long verifiedSlot;
  private long epochCommandSlot;
  private boolean hasDiverged;

  /** {@code onResumed} runs when {@link #permitsSlot} may have another result. */
  DivergenceDetector(
      ModuleContext context,
      LocalMember local,
      StateHashes hashes,
      Supplier<Roster> roster,
      Runnable onResumed) {
    this.local = local;
    this.hashes = hashes;
    this.stream = context.require(NodeStream.SERVICE);
    this.roster = roster;
    this.onResumed = onResumed;
    this.channel = new Channel<>(context, ChannelIds.STATE_HASHES, Claim.class, this::onClaim);
    this.retryTimer = new Timer(context, this::askVoters);
    this.epochTimer = new Timer(context, this::askCoordinators);
  }

  /** Tells whether this node may execute {@code slot} now. */
  boolean permitsSlot(Slot slot) {
    if (hasDiverged || disputed != null) {
      return false;
    }
    int hash = slot.stateHash();
    if (hash != hashes.getLastHash() && !refutedHash.equals(Optional.of(hash))) {
      int ownHash = hashes.findHash(slot.getStateSlot()).orElse(hash);
      if (ownHash != hash) {
        blockingHash = Optional.of(hash);
        openDispute(slot.getStateSlot(), ownHash);
        return false;
      }
    }
    verifiedSlot = Math.max(verifiedSlot, slot.getStateSlot());
    return true;
  }

  /**
   * A node that differs on whether this slot has ended the epoch gets no further slot to compare.
   */
  void recordEpochCommand(long slotIndex) {
    epochCommandSlot = slotIndex;
    epochTimer.schedule(EPOCH_TIMEOUT_NANOS);
  }

  /** A snapshot has replaced the state. */
  void cancelDispute() {
    disputed = null;
    blockingHash = Optional.empty();
    retryTimer.cancel();
  }

  private void askCoordinators() {
    Integer hash = hashes.findHash(epochCommandSlot).orElse(null);
    if (verifiedSlot < epochCommandSlot && hash != null) {
      channel.send(roster.get().getCoordinators(), new Claim(epochCommandSlot, hash, true));
      epochTimer.schedule(EPOCH_TIMEOUT_NANOS);
    }
  }

  private void openDispute(long slotIndex, int ownHash) {
    LOG.warn(
        "{}: another node has another replicated state after slot {}", local.member(), slotIndex);
    disputed = new Claim(slotIndex, ownHash, true);
    agreeingNodes.clear();
    agreeingNodes.add(local.self());
    askVoters();
  }

  private void askVoters() {
    if (disputed != null && !hasDiverged) {
      channel.send(
          roster.get().getVoters().stream().filter(it -> !agreeingNodes.contains(it)).toList(),
          disputed);
      retryTimer.schedule(RETRY_NANOS);
      countClaims(disputed.slotIndex());
    }
  }

  private void onClaim(Peer source, Claim claim) {
    Integer ownHash = hashes.findHash(claim.slotIndex()).orElse(null);
    if (ownHash == null || hasDiverged) {
      return;
    }
    if (claim.requestsAnswer()) {
      channel.send(source, new Claim(claim.slotIndex(), ownHash, false));
    }
    if (ownHash != claim.hash()) {
      differingNodes.add(source);
      if (disputed == null && !claim.requestsAnswer() && verifiedSlot < claim.slotIndex()) {
        openDispute(claim.slotIndex(), ownHash);
      }
    } else if (disputed != null && disputed.slotIndex() == claim.slotIndex()) {
      agreeingNodes.add(source);
      differingNodes.remove(source);
    }
    countClaims(claim.slotIndex());
  }

  /** If the voters are split evenly, the half that has opened a dispute ends. */
  private void countClaims(long slotIndex) {
    Roster voters = roster.get();
    if (hasDiverged) {
      return;
    }
    if (disputed == null
        ? voters.isMajority(differingNodes::contains)
        : !voters.isMajority(it -> !differingNodes.contains(it))) {
      hasDiverged = true;
      stream.publish(
          new StreamRecord.Failed(
              "its replicated state after slot %d differs from that of half of the group or more; %s does not execute feature level %d as they do"
                  .formatted(slotIndex, local.platform().getRelease(), voters.getLevel())));
    } else if (disputed != null && voters.isMajority(agreeingNodes::contains)) {
      verifiedSlot = Math.max(verifiedSlot, disputed.slotIndex());
      refutedHash = blockingHash;
      cancelDispute();
      onResumed.run();
    }
  }
}
