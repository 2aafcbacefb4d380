package org.baton.core.member.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.Node;
import org.baton.spi.Roster;

/** Lists the members that may hold history, in the order in which this member asks them. */
final class HistorySources {
  private HistorySources() {}

  /** {@code previous} is the last result, because a former keeper still has its part. */
  static List<Peer> listSources(GroupState state, Roster roster, List<Peer> previous) {
    Durability durability = state.durability().orElse(null);
    Set<Long> currentIds;
    Set<Peer> candidates = new LinkedHashSet<>();
    if (durability == null) {
      List<Long> keeperIds = MemoryHistory.listKeeperIds(state.membership());
      currentIds =
          keeperIds.stream().limit(MemoryHistory.LONG_KEEPER_COUNT).collect(Collectors.toSet());
      List<Long> ids = new ArrayList<>(keeperIds);
      previous.forEach(source -> ids.add(source.id()));
      ids.stream().map(roster::findMember).filter(Objects::nonNull).forEach(candidates::add);
    } else {
      currentIds = durability.collectArchivingIds();
      Set<String> formerAddresses =
          durability.record().formerArchiveMembers().stream()
              .map(Peer::address)
              .collect(Collectors.toSet());
      roster.getMembers().stream()
          .filter(it -> currentIds.contains(it.id()) || formerAddresses.contains(it.address()))
          .forEach(candidates::add);
    }
    Peer self = roster.getSelf();
    Set<Peer> delegates =
        state.membership().nodes().stream().map(Node::delegate).collect(Collectors.toSet());
    // A delegate's uploads would delay its node. The last criterion spreads the readers.
    List<Peer> likelySources =
        candidates.stream()
            .sorted(
                Comparator.comparing((Peer it) -> !currentIds.contains(it.id()))
                    .thenComparing(it -> !it.host().equals(self.host()))
                    .thenComparing(delegates::contains)
                    .thenComparingLong(it -> it.id() ^ self.id()))
            .toList();
    // A member whose node has skipped does not know who was a keeper meanwhile.
    return durability != null
        ? likelySources
        : Stream.concat(likelySources.stream(), roster.getMembers().stream()).distinct().toList();
  }
}
