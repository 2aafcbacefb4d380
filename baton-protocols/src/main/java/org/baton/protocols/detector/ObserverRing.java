package org.baton.protocols.detector;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.Peer;

/**
 * Assigns a few observers to each member: its nearest predecessors on a ring, preferably on other
 * hosts. The ring is ordered by a hash of the id, so a join or departure affects only its
 * neighbors.
 */
final class ObserverRing {
  /** How far an observer may be from its subject. This also bounds the subjects per observer. */
  static final int MAX_DISTANCE = 16;

  private static final Comparator<Peer> RING_ORDER =
      Comparator.comparingLong(member -> member.id() * 0x9E3779B97F4A7C15L);

  private final List<Peer> ring;
  private final int observerCount;

  ObserverRing(List<Peer> members, int observerCount) {
    this.ring = members.stream().sorted(RING_ORDER).toList();
    this.observerCount = observerCount;
  }

  List<Peer> getObservers(Peer subject) {
    return getNeighbors(subject, -1)
        .sorted(Comparator.comparing(observer -> observer.host().equals(subject.host())))
        .limit(observerCount)
        .toList();
  }

  List<Peer> getSubjects(Peer observer) {
    return getNeighbors(observer, 1)
        .filter(subject -> getObservers(subject).contains(observer))
        .toList();
  }

  Peer getSuccessor(Peer member) {
    return getNeighbors(member, 1).findFirst().orElse(member);
  }

  private Stream<Peer> getNeighbors(Peer member, int direction) {
    int index = Collections.binarySearch(ring, member, RING_ORDER);
    return IntStream.rangeClosed(1, Math.min(MAX_DISTANCE, ring.size() - 1))
        .mapToObj(distance -> ring.get(Math.floorMod(index + direction * distance, ring.size())));
  }
}
