package org.baton.protocols.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.baton.api.Peer;
import org.baton.protocols.Rosters;
import org.baton.protocols.TestGroup;
import org.baton.spi.Roster;
import org.junit.jupiter.api.Test;

class RelayGroupsTest {
  @Provide
  Arbitrary<TestGroup> groups() {
    return TestGroup.generateGroups(1000);
  }

  @Property(tries = 200)
  void everyMemberIsReachedOnceAndRelaysAreEligible(
      @ForAll("groups") TestGroup group, @ForAll @IntRange(max = 2) int relayIndex) {
    Roster roster = group.createRoster(group.roles().leader());
    RelayGroups groups = new RelayGroups(roster, 16);

    List<Peer> reached = new ArrayList<>(groups.getFirstHops(relayIndex));
    reached.add(roster.getSelf());
    for (RelayGroups.Group relayGroup : groups.getGroups()) {
      assertThat(relayGroup.relays()).allMatch(roster::isEligible);
      assertThat(relayGroup.members()).hasSizeLessThanOrEqualTo(16);
      reached.addAll(Rosters.exclude(relayGroup.members(), relayGroup.getRelay(relayIndex).id()));
    }
    assertThat(reached).hasSameSizeAs(group.getMembers());
    assertThat(new HashSet<>(reached)).isEqualTo(new HashSet<>(group.getMembers()));
  }

  @Property(tries = 50)
  void demotionReplacesAtMostOneRelay(@ForAll @IntRange(min = 3, max = 399) int rank) {
    TestGroup group = TestGroup.create(400);
    List<Peer> previousHops = getLeaderHops(group);

    assertThat(previousHops).hasSize(25 + 2);
    assertThat(getLeaderHops(group.demote(group.voters().get(rank))))
        .filteredOn(hop -> !previousHops.contains(hop))
        .hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void smallGroupHasNoRelays() {
    assertThat(getLeaderHops(TestGroup.create(32))).hasSize(31);
  }

  private static List<Peer> getLeaderHops(TestGroup group) {
    return new RelayGroups(group.createRoster(group.roles().leader()), 16).getFirstHops(0);
  }
}
