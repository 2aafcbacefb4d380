package org.baton.core.member;

import java.util.Optional;
import java.util.function.Supplier;
import org.baton.core.node.DelegatePort;
import org.baton.core.node.NodeStack;
import org.baton.core.node.StreamRecord;
import org.baton.core.stack.HandlerGuard;
import org.baton.core.system.LocalMember;
import org.jspecify.annotations.Nullable;

/**
 * Runs the node side while this member is its node's delegate. Only the protocol thread uses it.
 */
final class Delegation {
  private final LocalMember local;
  private final StreamConsumer consumer;
  private final Supplier<DelegatePort> port;
  private final HandlerGuard guard;
  private @Nullable NodeStack node;

  Delegation(
      LocalMember local, StreamConsumer consumer, Supplier<DelegatePort> port, HandlerGuard guard) {
    this.local = local;
    this.consumer = consumer;
    this.port = port;
    this.guard = guard;
  }

  /** Starts the first term of a new node. */
  void createNode() {
    node = new NodeStack(local, port.get(), guard);
  }

  Optional<NodeStack> findNode() {
    return Optional.ofNullable(node);
  }

  /** Runs the node side, and passes what it has published to this member. */
  void runOnce() {
    if (node != null) {
      long startNanos = local.platform().nanoTime();
      for (StreamRecord record : node.runOnce()) {
        consumer.accept(record, startNanos);
      }
    }
  }

  long getSleepNanos() {
    return node == null ? Long.MAX_VALUE : node.getSleepNanos();
  }

  /** Releases all blocks. The application must no longer be reading a slot. */
  void close() {
    findNode().ifPresent(NodeStack::close);
  }
}
