package org.baton.core.restart;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.core.system.LocalMember;

/**
 * Chooses whom to ask in each round. In a large group only the member with the longest archive asks
 * everyone, which keeps the number of connections linear.
 */
final class Contacts {
  private static final int MAX_FULL_MESH_SIZE = 16;

  private final Peer self;
  private final List<String> seeds;
  private int roundCount;

  Contacts(LocalMember local) {
    this.self = local.self();
    this.seeds = local.config().seeds();
  }

  List<Peer> selectNext(Census census, boolean everyone) {
    // A member that was heard is addressed by its id, which reuses its connection.
    Map<String, Peer> heard = new LinkedHashMap<>();
    census.listMembers(_ -> true).forEach(member -> heard.put(member.address(), member));
    Set<String> known = new LinkedHashSet<>(seeds);
    census.getRecord().listVoters().forEach(voter -> known.add(voter.address()));
    known.addAll(heard.keySet());

    Set<String> selected = new LinkedHashSet<>();
    if (everyone || known.size() <= MAX_FULL_MESH_SIZE) {
      selected.addAll(known);
    } else {
      selected.add(List.copyOf(known).get(roundCount++ % known.size()));
    }
    census.getRecord().listArchiveMembers().forEach(member -> selected.add(member.address()));
    census.listReferrals().forEach(member -> selected.add(member.address()));
    selected.remove(self.address());
    return selected.stream()
        .map(
            address ->
                heard.getOrDefault(address, new Peer(Network.ANY_ID, address, address, address)))
        .toList();
  }
}
