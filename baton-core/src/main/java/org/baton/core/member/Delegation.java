package org.baton.core.member;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import org.baton.core.memory.NodeMemory;
import org.baton.core.node.DelegatePort;
import org.baton.core.node.NodeLog;
import org.baton.core.node.NodeStack;
import org.baton.core.node.StreamRecord;
import org.baton.core.stack.HandlerGuard;
import org.baton.core.state.Node;
import org.baton.core.system.LocalMember;
import org.jspecify.annotations.Nullable;

/**
 * Runs the node side while this member is its node's delegate. Only the protocol thread uses it.
 */
final class Delegation {
  private record Term(NodeLog log, NodeStack node, Optional<Follower> follower) {}

  private final LocalMember local;
  private final StreamConsumer consumer;
  private final MemberPort port;
  private final HandlerGuard guard;
  private volatile @Nullable Term term;

  Delegation(LocalMember local, StreamConsumer consumer, MemberPort port, HandlerGuard guard) {
    this.local = local;
    this.consumer = consumer;
    this.port = port;
    this.guard = guard;
  }

  /** Starts the first term of a new node. A private node has no {@code follower}. */
  void createNode(NodeMemory memory, Optional<Follower> follower) {
    follower.ifPresent(it -> it.setSuspended(true));
    NodeLog log = new NodeLog(memory, requireNonNull(memory.tryTakeOver(0)));
    var delegate =
        new DelegatePort(local.self().id(), port.report(), port.sendQueue(), port.library().get());
    LocalMember node = local.withSelf(Node.createPeer(memory.getNodeId(), local.self()));
    term = new Term(log, new NodeStack(node, delegate, log, guard), follower);
  }

  /** Thread-safe. */
  boolean isDelegate() {
    return term != null;
  }

  Optional<NodeStack> findNode() {
    return Optional.ofNullable(term).map(Term::node);
  }

  /** Runs one turn of the node side, commits it, and then passes its records to this member. */
  void runOnce() {
    Term current = term;
    if (current == null) {
      return;
    }
    long startNanos = local.platform().nanoTime();
    List<StreamRecord> records = current.node().runOnce();
    NodeLog log = current.log();
    if (!log.commit()) {
      throw new IllegalStateException(
          "another member has taken over: " + log.getMemory().getState());
    }
    records.forEach(record -> consumer.accept(record, startNanos));
    if (log.isEnabled()) {
      current
          .follower()
          .orElseThrow()
          .skipRecords(log.getWriter().getEnd(), log.getFloorPosition());
    }
  }

  long getSleepNanos() {
    Term current = term;
    return current == null ? Long.MAX_VALUE : current.node().getSleepNanos();
  }

  /** Releases all blocks. The application must no longer be reading a slot. */
  void close() {
    Term current = term;
    if (current != null) {
      current.node().close();
      current.log().getWriter().close();
    }
  }
}
