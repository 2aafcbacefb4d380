package org.baton.core.assembly;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import org.baton.core.member.attachment.Follower;
import org.baton.core.member.attachment.MemberPort;
import org.baton.core.member.delivery.StreamConsumer;
import org.baton.core.memory.LogWriter;
import org.baton.core.memory.NodeMemory;
import org.baton.core.node.stream.NodeLog;
import org.baton.core.service.DelegatePort;
import org.baton.core.service.StreamRecord;
import org.baton.core.stack.HandlerGuard;
import org.baton.core.state.Node;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Runs the node side while this member is its node's delegate. Only the protocol thread uses it.
 */
final class Delegation {
  private static final Logger LOG = PlainTextLogger.getLogger(Delegation.class);

  private record Term(NodeLog log, NodeStack node, Optional<Follower> follower) {}

  /** Owns the blocks of the slots up to {@code lastSlot} that this member has yet to consume. */
  private record FormerTerm(NodeStack node, long lastSlot) {}

  private final LocalMember local;
  private final StreamConsumer consumer;
  private final MemberPort port;
  private final HandlerGuard guard;
  private final Counters.Counter takeoverCount;
  private final ArrayDeque<FormerTerm> formerTerms = new ArrayDeque<>();
  private volatile @Nullable Term term;

  Delegation(LocalMember local, StreamConsumer consumer, MemberPort port, HandlerGuard guard) {
    this.local = local;
    this.consumer = consumer;
    this.port = port;
    this.guard = guard;
    this.takeoverCount = local.counters().register("takeovers");
  }

  /** Starts the first term of a new node. A private node has no {@code follower}. */
  void createNode(NodeMemory memory, Optional<Follower> follower) {
    follower.ifPresent(Follower::suspend);
    startTerm(memory, requireNonNull(memory.tryTakeOver(0)), follower);
  }

  /** Undoes {@link #createNode}, for a node that has not entered the group. */
  void abandonNode() {
    if (term != null) {
      LOG.info(
          "{} gives up the node that it has created, because its host has another", local.self());
    }
    close();
    formerTerms.clear();
  }

  /** Deposes the holder of {@code expectedTerm}, unless that term has ended. */
  void takeOver(NodeMemory memory, Follower follower, long expectedTerm) {
    long startNanos = local.platform().nanoTime();
    boolean isEligible =
        term == null && !port.backlog().isLeaveDeferred() && follower.fetchRecords();
    LogWriter writer = isEligible ? memory.tryTakeOver(expectedTerm) : null;
    if (writer == null) {
      return;
    }
    if (!follower.suspend()) {
      writer.resign();
      writer.close();
      return;
    }
    // Each member now repeats its runs, because the predecessor's outbox is lost.
    writer.wakeFollowers();
    port.sendQueue().repeatUnacceptedRuns();
    startTerm(memory, writer, Optional.of(follower)).recover();
    takeoverCount.increment();
    long elapsedMillis = NANOSECONDS.toMillis(local.platform().nanoTime() - startNanos);
    LOG.info(
        "{} took over its node in {} ms, for term {}",
        local.self(),
        elapsedMillis,
        expectedTerm + 1);
  }

  /** Thread-safe. */
  boolean isDelegate() {
    return term != null;
  }

  Optional<NodeStack> findNode() {
    return Optional.ofNullable(term).map(Term::node);
  }

  /** Returns 0 unless this member is the delegate. */
  long getSettledEpoch() {
    return findNode().map(NodeStack::getSettledEpoch).orElse(0L);
  }

  /** Runs one turn of the node side. Its frames and records leave only after its commit. */
  void runOnce() {
    endTermIfDeposed();
    while (!formerTerms.isEmpty()
        && formerTerms.element().lastSlot() <= port.report().get().releasedSlot()) {
      formerTerms.remove().node().releaseBlocks();
    }
    Term current = term;
    if (consumer.hasEntered()) {
      local.platform().setDelegate(current != null);
    }

    if (current == null) {
      return;
    }
    long startNanos = local.platform().nanoTime();
    List<StreamRecord> records = current.node().runOnce();
    NodeLog log = current.log();
    if (!log.commit()) {
      endTerm(current);
      return;
    }
    current.node().flushFrames();
    current.node().recordTurn(local.platform().nanoTime() - startNanos);
    if (current.follower().isPresent()) {
      current.follower().get().consumeOwnRecords(records, log.getWriter().getState(), startNanos);
    } else {
      records.forEach(record -> consumer.accept(record, startNanos));
    }
    if (current.node().isResignationDue()) {
      LOG.warn("{} resigns as the delegate, because a module has failed on it", local.self());
      log.getWriter().resign();
      endTerm(current);
    } else if (log.isEnabled() && port.backlog().isLeaveDeferred()) {
      log.getWriter().resign();
      endTerm(current);
    }
  }

  /** Only saves the work of a turn, whose commit would fail. */
  void endTermIfDeposed() {
    Term current = term;
    if (current != null && current.node().isDeposed()) {
      endTerm(current);
    }
  }

  long getSleepNanos() {
    Term current = term;
    if (current != null) {
      return current.node().getSleepNanos();
    }
    return formerTerms.isEmpty()
        ? Long.MAX_VALUE
        : TimingConfig.DEFAULT.getHeartbeatIntervalNanos();
  }

  /** Wakes the successor of a member that has terminated, and unpins the log. No turn follows. */
  void closeWriter() {
    Term current = term;
    if (current != null) {
      current.log().getWriter().resign();
      current.log().getWriter().close();
    }
  }

  /** Releases all blocks. The application must no longer be reading a slot. */
  void close() {
    Optional.ofNullable(term).ifPresent(this::endTerm);
    formerTerms.forEach(former -> former.node().releaseBlocks());
  }

  private NodeStack startTerm(NodeMemory memory, LogWriter writer, Optional<Follower> follower) {
    NodeLog log = new NodeLog(memory, writer, local.counters());
    var delegate =
        new DelegatePort(
            local.self().id(),
            port.report(),
            port.sendQueue(),
            port.sendQueue().getCredit(),
            port.library().get()::createProxy);
    LocalMember nodeSide = local.withSelf(Node.createPeer(memory.getNodeId(), local.self()));
    NodeStack node = new NodeStack(nodeSide, delegate, log, guard);
    term = new Term(log, node, follower);
    local.platform().watchSignals(follower.isPresent() ? memory : null);
    return node;
  }

  private void endTerm(Term ended) {
    term = null;
    local.platform().watchSignals(null);
    ended.node().stop();
    ended.log().getWriter().close();
    formerTerms.add(new FormerTerm(ended.node(), consumer.getExecutedPosition().slotIndex()));
    ended.follower().ifPresent(Follower::resume);
  }
}
