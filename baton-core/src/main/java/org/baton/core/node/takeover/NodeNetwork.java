package org.baton.core.node.takeover;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.core.service.DelegateAddress;
import org.baton.core.service.NodeStream;
import org.baton.core.service.StreamRecord;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.jspecify.annotations.Nullable;

/**
 * The network as the node side sees it: its peers are nodes, and a frame goes to the delegate.
 *
 * <p>Frames wait for {@link #flush}, which follows the commit of the node's log. So no other node
 * learns of a vote, a promise, a slot or a block that a successor would not find. For the same
 * reason, a frame from an earlier term is as valid as any delayed frame.
 */
public final class NodeNetwork implements Network {
  /** A node's delegate and its standby. */
  static final int LINKED_MEMBER_COUNT = 2;

  private record PendingFrame(
      Peer node, Priority priority, byte[] header, @Nullable ByteBuf body) {}

  private final Network network;
  private final DelegateAddress self;
  private final DelegateDirectory directory = new DelegateDirectory();
  private final ArrayDeque<PendingFrame> pendingFrames = new ArrayDeque<>();
  private final Set<Long> informedNodeIds = new HashSet<>();
  private final Set<Peer> refusingMembers = new HashSet<>();
  private List<Peer> linkedNodes = List.of();
  private List<Peer> linkedMembers = List.of();
  private boolean areLinksPublished = true;
  private boolean areLinksRequested = true;

  public NodeNetwork(Network network, DelegateAddress self) {
    this.network = network;
    this.self = self;
  }

  @Override
  public void send(Peer node, Priority priority, byte[] header, @Nullable ByteBuf body) {
    pendingFrames.add(
        new PendingFrame(node, priority, header, body == null ? null : retainBody(body)));
  }

  @Override
  public void setStandbyPeers(List<Peer> nodes) {
    linkedNodes = nodes;
    List<Peer> members =
        nodes.stream()
            .filter(node -> node.id() != self.nodeId())
            .flatMap(node -> directory.listCandidates(node, LINKED_MEMBER_COUNT).stream())
            .toList();
    areLinksPublished &= members.equals(linkedMembers);
    linkedMembers = members;
    areLinksRequested = false;
  }

  @Override
  public void disconnect(Peer node) {
    network.disconnect(directory.getDelegate(node));
  }

  @Override
  public void discardBulkFrames(Peer node, long maxAgeNanos) {
    network.discardBulkFrames(directory.getDelegate(node), maxAgeNanos);
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return network.getAllocator();
  }

  @Override
  public void flush() {
    if (!areLinksRequested) {
      areLinksRequested = true;
      network.setStandbyPeers(linkedMembers);
    }
    for (PendingFrame frame : pendingFrames) {
      byte[] header =
          self.term() == Node.FIRST_TERM
              ? frame.header()
              : TermPrefix.prependTo(self, frame.header());
      network.send(directory.getDelegate(frame.node()), frame.priority(), header, frame.body());
    }
    if (!pendingFrames.isEmpty()) {
      network.flush();
      discardPendingFrames();
    }
  }

  /** See {@link DelegateDirectory#setTermHandler}. */
  public void setTermHandler(Consumer<Peer> handler) {
    directory.setTermHandler(handler);
  }

  public void discardPendingFrames() {
    while (!pendingFrames.isEmpty()) {
      ByteBuf body = pendingFrames.remove().body();
      if (body != null) {
        body.release();
      }
    }
  }

  void updateMembership(Membership membership) {
    directory.updateMembership(membership);
    areLinksPublished = false;
    refusingMembers.removeIf(member -> directory.findNodeOf(member).isEmpty());
  }

  public Optional<Peer> findNodeOf(Peer member) {
    return directory.findNodeOf(member);
  }

  boolean hasSuccessor(Peer node) {
    return directory.listCandidates(node, LINKED_MEMBER_COUNT).size() > 1;
  }

  /** Tells the standby, which may be new, of the links that it must keep open too. */
  public void publishChangedLinks(NodeStream stream) {
    if (!areLinksPublished) {
      areLinksPublished = true;
      stream.publish(new StreamRecord.Linked(linkedMembers));
    }
  }

  public List<Peer> getLinkedNodes() {
    return linkedNodes;
  }

  /**
   * Tells the first {@code memberCount} members of {@code node} that this member holds the term.
   */
  void announceTo(Peer node, int memberCount) {
    directory.listCandidates(node, memberCount).forEach(member -> sendAnnouncement(member, true));
  }

  /** Tells whether the delegate of {@code node} has answered an announcement. */
  boolean isInformed(Peer node) {
    return informedNodeIds.contains(node.id());
  }

  /** Answers a delegate that has addressed another member of this node. */
  void redirect(DelegateAddress sender) {
    directory.recordSender(sender);
    sendAnnouncement(sender.delegate(), false);
  }

  /** Passes a member's frame to {@code receiver}, as the frame of its node. */
  public void receiveFrame(Peer source, ByteBuf frame, BiConsumer<Peer, ByteBuf> receiver) {
    DelegateAddress sender = TermPrefix.readSender(source, frame);
    if (sender.nodeId() == self.nodeId()) {
      return;
    }
    directory.recordSender(sender);
    refusingMembers.remove(source);
    if (!TermPrefix.isPresent(frame)) {
      receiver.accept(source, frame);
    } else if (!TermPrefix.isAnnouncement(frame)) {
      receiver.accept(sender.toNodePeer(), frame.duplicate().skipBytes(TermPrefix.BYTES));
    } else if (TermPrefix.requestsReply(frame)) {
      sendAnnouncement(source, false);
    } else {
      informedNodeIds.add(sender.nodeId());
    }
  }

  /**
   * Notes that {@code member} refuses connections, and tries the next member of its node. Returns
   * the node if all of them refuse.
   */
  public Optional<Peer> recordRefusal(Peer member) {
    Optional<Peer> node = directory.findNodeOf(member);
    if (node.isEmpty()) {
      return node;
    }
    refusingMembers.add(member);
    Optional<Peer> next =
        directory.listCandidates(node.get(), Integer.MAX_VALUE).stream()
            .filter(candidate -> !refusingMembers.contains(candidate))
            .findFirst();
    next.ifPresent(candidate -> sendAnnouncement(candidate, true));
    return next.isPresent() ? Optional.empty() : node;
  }

  /** A read-only body lies in the node's log, which may reuse it while the frame is queued. */
  private ByteBuf retainBody(ByteBuf body) {
    return body.isReadOnly()
        ? getAllocator().buffer(body.readableBytes()).writeBytes(body.nioBuffer())
        : body.retain();
  }

  /** The term is published already, so this needs no commit. */
  private void sendAnnouncement(Peer member, boolean requestsReply) {
    network.send(
        member, Priority.CONTROL, TermPrefix.encodeAnnouncement(self, requestsReply), null);
  }
}
