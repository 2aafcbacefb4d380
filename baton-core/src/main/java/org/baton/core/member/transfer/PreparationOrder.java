package org.baton.core.member.transfer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.state.PendingSwap;
import org.baton.spi.Roster;

/**
 * When a member prepares a swap, and from whom it fetches the jars. The members of a host start one
 * after another, so that the preparation takes few of the host's cores from the live traffic. The
 * initiator comes first, and the oldest members last, because they tend to hold roles.
 */
public final class PreparationOrder {
  static final int FAN_OUT = 8;

  /** The members of a host start at intervals of at most this fraction of the longest delay. */
  private static final int MIN_INTERVAL_COUNT = 8;

  private PreparationOrder() {}

  /** Returns the time from the start of a swap until this member prepares it. */
  public static long computeDelayNanos(Roster roster, long initiatorId) {
    List<Peer> hostMembers = selectOwnHost(sortMembers(roster, initiatorId), roster);
    return PendingSwap.MAX_PREPARATION_DELAY_NANOS
        * hostMembers.indexOf(roster.getSelf())
        / Math.max(hostMembers.size() - 1, MIN_INTERVAL_COUNT);
  }

  /**
   * One member of each host fetches from another host, so that a jar reaches a host once, and all
   * hosts share the TLS handshakes.
   */
  static Peer findParent(Roster roster, Peer initiator) {
    List<Peer> members = sortMembers(roster, initiator.id());
    List<Peer> heap = selectOwnHost(members, roster);
    if (heap.getFirst().equals(roster.getSelf())) {
      Set<String> hosts = new HashSet<>();
      heap = members.stream().filter(it -> hosts.add(it.host())).toList();
    }
    return heap.get((heap.indexOf(roster.getSelf()) - 1) / FAN_OUT);
  }

  private static List<Peer> sortMembers(Roster roster, long initiatorId) {
    List<Peer> members = new ArrayList<>(roster.getMembers().reversed());
    members.sort(
        Comparator.comparingInt(it -> it.id() == initiatorId ? 0 : roster.isEligible(it) ? 1 : 2));
    return members;
  }

  private static List<Peer> selectOwnHost(List<Peer> members, Roster roster) {
    return members.stream().filter(it -> it.host().equals(roster.getSelf().host())).toList();
  }
}
