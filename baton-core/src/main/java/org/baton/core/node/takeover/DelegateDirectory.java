package org.baton.core.node.takeover;

import static java.util.Objects.requireNonNull;

import io.netty.util.collection.LongObjectHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.service.DelegateAddress;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.jspecify.annotations.Nullable;

/** The delegate of each node: the holder of the highest term in the group's state or in a frame. */
final class DelegateDirectory {
  /** Removed nodes stay, so that they can be told of their removal, up to this many entries. */
  private static final int MAX_ADDRESS_COUNT = 2 * Membership.MAX_MEMBERS;

  private final LongObjectHashMap<DelegateAddress> addresses = new LongObjectHashMap<>();
  private final Map<Long, Node> nodes = new HashMap<>();
  private final LongObjectHashMap<Peer> members = new LongObjectHashMap<>();

  private Consumer<Peer> termHandler = _ -> {};

  /** {@code handler} receives each node whose known delegate changes. */
  void setTermHandler(Consumer<Peer> handler) {
    termHandler = handler;
  }

  /** A recorded delegate may only substitute for a departed one, so it needs a higher term. */
  void updateMembership(Membership newMembership) {
    members.clear();
    newMembership.listMembers().forEach(member -> members.put(member.id(), member));
    nodes.clear();
    for (Node node : newMembership.nodes()) {
      nodes.put(node.id(), node);
      DelegateAddress known = addresses.get(node.id());
      if (known == null || node.term() > known.term()) {
        putAddress(new DelegateAddress(node.id(), node.term(), node.delegate()), known);
      }
    }
    if (addresses.size() > MAX_ADDRESS_COUNT) {
      addresses.keySet().retainAll(nodes.keySet());
    }
  }

  void recordSender(DelegateAddress sender) {
    DelegateAddress known = addresses.get(sender.nodeId());
    if (known == null || sender.term() >= known.term()) {
      putAddress(sender, known);
    }
  }

  private void putAddress(DelegateAddress address, @Nullable DelegateAddress known) {
    addresses.put(address.nodeId(), address);
    if (known != null && address.term() > known.term()) {
      termHandler.accept(address.toNodePeer());
    }
  }

  Peer getDelegate(Peer node) {
    DelegateAddress known = addresses.get(node.id());
    return known == null ? node : known.delegate();
  }

  /** Returns the delegate of {@code node} and then its successors, up to {@code maxCount}. */
  List<Peer> listCandidates(Peer node, int maxCount) {
    Peer delegate = getDelegate(node);
    Stream<Peer> successors =
        Optional.ofNullable(nodes.get(node.id())).stream()
            .flatMap(it -> it.listSuccessorIds(delegate.id()).stream())
            .map(id -> requireNonNull(members.get(id)));
    return Stream.concat(Stream.of(delegate), successors).limit(maxCount).toList();
  }

  /** Also finds the node of a departed member that is still its delegate. */
  Optional<Peer> findNodeOf(Peer member) {
    return nodes.values().stream()
        .filter(node -> node.contains(member.id()) || getDelegate(node.toPeer()).equals(member))
        .map(Node::toPeer)
        .findAny();
  }
}
