package org.baton.core.assembly;

import org.baton.core.member.attachment.MemberPort;
import org.baton.core.member.delivery.DurableOutput;
import org.baton.core.member.delivery.StreamConsumer;
import org.baton.core.member.lifecycle.Lifecycle;
import org.baton.core.member.service.DurabilityGate;
import org.baton.core.member.service.OwnNode;
import org.baton.core.memory.NodeCache;
import org.baton.core.memory.NodeSpool;
import org.baton.core.service.NodeChoice;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.EpochStart;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.ArchivePosition;
import org.baton.core.system.GroupFilter;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;

/** Connects the modules of the member side to the member's node. */
final class OwnNodeModule implements ProtocolModule, OwnNode {
  private final GroupFilter filter;
  private final StreamConsumer consumer;
  private final Delegation delegation;
  private final Attachment attachment;

  OwnNodeModule(
      ModuleContext context,
      LocalMember local,
      GroupFilter filter,
      ServiceStack services,
      DurableOutput output,
      MemberPort port,
      Lifecycle lifecycle) {
    OwnNode.Events events = context.getNotifier(OwnNode.SERVICE);
    this.filter = filter;
    this.consumer =
        new StreamConsumer(
            local,
            output,
            notification -> {
              notification.accept(events);
              services.runPending();
            },
            lifecycle::depart,
            termination -> lifecycle.executeOnProtocolThread(() -> events.onLeft(termination)));
    this.delegation = new Delegation(local, consumer, port, services.getGuard());
    this.attachment =
        new Attachment(local, consumer, delegation, port, lifecycle, events::onChoiceChanged);
    context.provide(OwnNode.SERVICE, this);
  }

  @Override
  public void start() {
    attachment.start();
  }

  StreamConsumer getConsumer() {
    return consumer;
  }

  Attachment getAttachment() {
    return attachment;
  }

  Delegation getDelegation() {
    return delegation;
  }

  @Override
  public void enter(EpochStart start) {
    filter.enterGroup(start.state().createGroupTag());
    attachment.enter(start);
  }

  @Override
  public void selectNode(long nodeId) {
    attachment.selectNode(nodeId);
  }

  @Override
  public NodeChoice getChoice() {
    return attachment.getChoice();
  }

  @Override
  public void submit(NodeRequest request) {
    attachment.submit(request);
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
  public long getRevisionToMark() {
    return consumer.getRevisionToMark();
  }

  @Override
  public NodeCache openCache() {
    return attachment.getMemory().openCache();
  }

  @Override
  public NodeSpool getSpool() {
    return attachment.getMemory().getSpool();
  }

  @Override
  public DurabilityGate getDurabilityGate() {
    return consumer.getGate();
  }
}
