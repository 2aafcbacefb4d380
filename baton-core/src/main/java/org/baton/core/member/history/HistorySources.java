package org.baton.core.member.history;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.state.ViewRecord;

/** Lists the members that may hold history, in the order in which this member asks them. */
final class HistorySources {
  private static final int MIN_QUEUING_LEVEL = 3;

  private HistorySources() {}

  static List<Peer> listSources(GroupState state, Peer self) {
    Membership membership = state.membership();
    Durability durability = state.durability().orElse(null);
    Set<Long> currentIds =
        durability == null
            ? MemoryHistory.selectLongKeeperIds(membership)
            : durability.collectArchivingIds();
    Predicate<Peer> mayHoldAPart =
        durability == null
            ? matchOtherKeepers(membership, currentIds)
            : matchFormerArchives(durability);
    Set<Peer> delegates =
        membership.nodes().stream().map(Node::delegate).collect(Collectors.toSet());
    Set<Peer> demoted = Set.copyOf(membership.roles().demoted());
    // A demoted host is slow or has crashed.
    // A delegate's uploads would delay its node. The last criterion spreads the readers.
    return membership.listMembers().stream()
        .filter(it -> currentIds.contains(it.id()) || mayHoldAPart.test(it))
        .sorted(
            Comparator.comparing((Peer it) -> demoted.contains(it))
                .thenComparing(it -> !currentIds.contains(it.id()))
                .thenComparing(it -> !it.host().equals(self.host()))
                .thenComparing(delegates::contains)
                .thenComparingLong(it -> it.id() ^ self.id()))
        .toList();
  }

  /** Matches the sources that should have all of the recent history, and are not demoted. */
  static Predicate<Peer> matchPreferred(GroupState state) {
    Set<Long> ids =
        state
            .durability()
            .map(Durability::collectArchivingIds)
            .orElseGet(() -> MemoryHistory.selectLongKeeperIds(state.membership()));
    return it -> ids.contains(it.id()) && !state.membership().roles().demoted().contains(it);
  }

  /** An earlier release refuses a fourth request, so one reader's pipeline would exclude others. */
  static boolean queuesRequests(GroupState state) {
    return state.features().releases().stream()
        .allMatch(it -> it.release().maxLevel() >= MIN_QUEUING_LEVEL);
  }

  /**
   * Lists a member of each node, for its spool: the own node's, and then the demoted ones. In a
   * memory-only group, the own delegate's {@link MemoryHistory} takes the place of the spool.
   */
  static List<Peer> listSpoolHolders(GroupState state, Peer self) {
    if (state.durability().isEmpty()) {
      return state.membership().findNodeOf(self.id()).map(Node::delegate).stream().toList();
    }
    Set<Peer> demoted = Set.copyOf(state.membership().roles().demoted());
    return state.membership().nodes().stream()
        .sorted(
            Comparator.comparing((Node it) -> !it.contains(self.id()))
                .thenComparing(it -> !demoted.contains(it.delegate())))
        .map(Node::delegate)
        .filter(it -> !it.equals(self))
        .toList();
  }

  private static Predicate<Peer> matchFormerArchives(Durability durability) {
    Set<String> addresses =
        // A restarting group still lists the archive members of the previous generation.
        Stream.of(
                durability.record().formerArchiveMembers(),
                durability.record().listArchiveMembers())
            .flatMap(List::stream)
            .map(Peer::address)
            .collect(Collectors.toSet());
    Set<String> holderAddresses = durability.record().lineage().holderAddresses().keySet();
    return member ->
        addresses.contains(member.address()) || holderAddresses.contains(member.address());
  }

  /**
   * Returns the addresses that may have history, and have no member. One with another name than the
   * archive had does not count, because a scheduler may reuse the address.
   */
  static List<String> listAbsentHolders(GroupState state) {
    ViewRecord record = state.durability().orElseThrow().record();
    Map<String, String> namesByAddress = new HashMap<>();
    state.membership().listMembers().forEach(it -> namesByAddress.put(it.address(), it.name()));
    Set<String> addresses = new TreeSet<>(record.lineage().holderAddresses().keySet());
    addresses.removeAll(namesByAddress.keySet());
    Stream.concat(record.formerArchiveMembers().stream(), record.listArchiveMembers().stream())
        .filter(it -> !it.name().equals(namesByAddress.get(it.address())))
        .forEach(it -> addresses.add(it.address()));
    return List.copyOf(addresses);
  }

  /**
   * The nodes of the long keepers also have their predecessors, which a reader may never have seen.
   */
  private static Predicate<Peer> matchOtherKeepers(Membership membership, Set<Long> longKeeperIds) {
    Set<Long> ids = new HashSet<>();
    for (Node node : membership.nodes()) {
      ids.add(node.delegate().id());
      if (longKeeperIds.stream().anyMatch(node::contains)) {
        ids.addAll(node.listMemberIds());
      }
    }
    return member -> ids.contains(member.id());
  }
}
