package org.baton.protocols.detector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.baton.api.Peer;
import org.baton.protocols.TestGroup;

class ObserverRingTest {
  @Property(tries = 50)
  void observersAndSubjectsAgree(
      @ForAll @IntRange(min = 1, max = 200) int memberCount, @ForAll long seed) {
    List<Peer> members = TestGroup.create(memberCount, 0, 0, seed).voters();
    ObserverRing ring = new ObserverRing(members, 2);

    for (Peer member : members) {
      assertThat(ring.getObservers(member))
          .hasSize(Math.min(2, memberCount - 1))
          .allMatch(observer -> !observer.host().equals(member.host()))
          .allMatch(observer -> ring.getSubjects(observer).contains(member));
    }
  }

  @Property(tries = 20)
  void departureChangesOnlyTheObserversOfItsSubjects(
      @ForAll @IntRange(min = 3, max = 399) int rank) {
    TestGroup group = TestGroup.create(400);
    ObserverRing ring = new ObserverRing(group.voters(), 2);
    List<Peer> remaining = group.removeVoter(rank).voters();
    ObserverRing changedRing = new ObserverRing(remaining, 2);

    assertThat(remaining)
        .filteredOn(member -> !ring.getObservers(member).equals(changedRing.getObservers(member)))
        .containsExactlyInAnyOrderElementsOf(ring.getSubjects(group.voters().get(rank)));
  }
}
