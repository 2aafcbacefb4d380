package org.baton.core.node;

import java.util.List;
import java.util.Optional;
import org.baton.core.delivery.EpochStart;
import org.baton.core.delivery.Group;
import org.baton.core.log.GroupLog;
import org.baton.core.state.Command;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;

/** Receives the reports and the requests of this node's members. */
final class NodeMembersModule implements ProtocolModule, NodeMembers, Group.Events {
  private final long nodeId;
  private final DelegatePort delegate;
  private final GroupLog log;
  private final NodeMembers.Events events;
  private List<Long> memberIds = List.of();

  NodeMembersModule(ModuleContext context, LocalMember local, DelegatePort delegate) {
    this.nodeId = local.self().id();
    this.delegate = delegate;
    this.log = context.require(GroupLog.SERVICE);
    this.events = context.getNotifier(NodeMembers.SERVICE);
    context.subscribe(Group.SERVICE, this);
    context.provide(NodeMembers.SERVICE, this);
  }

  void acceptRequest(long memberId, NodeRequest request) {
    if (memberIds.isEmpty()) {
      return;
    }
    if (request instanceof NodeRequest.Submit(Command command)) {
      log.submit(command);
    } else {
      events.onRequest(memberId, request);
    }
  }

  @Override
  public void onEpoch(EpochStart start) {
    memberIds = start.state().membership().findNode(nodeId).orElseThrow().listMemberIds();
  }

  @Override
  public long getDelegateId() {
    return delegate.memberId();
  }

  @Override
  public MemberReport getDelegateReport() {
    return delegate.report().get();
  }

  @Override
  public List<Long> listMemberIds() {
    return memberIds;
  }

  @Override
  public Optional<MemberReport> findReport(long memberId) {
    return memberId == getDelegateId() ? Optional.of(getDelegateReport()) : Optional.empty();
  }

  @Override
  public List<MemberReport> listReports() {
    return memberIds.stream().flatMap(memberId -> findReport(memberId).stream()).toList();
  }

  @Override
  public long getSilenceNanos(long memberId) {
    return 0;
  }

  @Override
  public boolean hasExited(long memberId) {
    return memberId != getDelegateId();
  }

  @Override
  public long getConsumedSlot() {
    return getDelegateReport().consumedSlot();
  }
}
