package org.baton.core.member;

import java.util.function.Supplier;
import org.baton.core.archive.DurabilityGate;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.delivery.EpochStart;
import org.baton.core.node.DelegatePort;
import org.baton.core.node.NodeRequest;
import org.baton.core.node.OwnNode;
import org.baton.core.node.StreamRecord;
import org.baton.core.stack.ServiceStack;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;

/** Connects the modules of the member side to the member's node. */
final class OwnNodeModule implements ProtocolModule, OwnNode {
  private final StreamConsumer consumer;
  private final Delegation delegation;

  OwnNodeModule(
      ModuleContext context,
      LocalMember local,
      ServiceStack services,
      DurableOutput output,
      Supplier<DelegatePort> port,
      Lifecycle lifecycle) {
    OwnNode.Events events = context.getNotifier(OwnNode.SERVICE);
    this.consumer =
        new StreamConsumer(
            local,
            output,
            notification -> {
              notification.accept(events);
              services.runPending();
            },
            lifecycle::depart);
    this.delegation = new Delegation(local, consumer, port, services.getGuard());
    context.provide(OwnNode.SERVICE, this);
  }

  @Override
  public void start() {
    delegation.createNode();
  }

  StreamConsumer getConsumer() {
    return consumer;
  }

  Delegation getDelegation() {
    return delegation;
  }

  @Override
  public void enter(EpochStart start) {
    delegation.findNode().orElseThrow().enter(start);
  }

  @Override
  public void submit(NodeRequest request) {
    delegation.findNode().ifPresent(node -> node.submit(request));
  }

  @Override
  public boolean hasMajority() {
    return consumer.hasMajority();
  }

  @Override
  public ArchivePosition getExecutedPosition() {
    return consumer.getExecutedPosition();
  }

  @Override
  public long getMaxSlotGapNanos() {
    return consumer.getMaxSlotGapNanos();
  }

  @Override
  public StreamRecord.Status getStatus() {
    return consumer.getStatus();
  }

  @Override
  public DurabilityGate getDurabilityGate() {
    return consumer.getGate();
  }
}
