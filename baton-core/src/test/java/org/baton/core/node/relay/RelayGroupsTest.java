package org.baton.core.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.spi.Roster;
import org.junit.jupiter.api.Test;

class RelayGroupsTest {
  @Test
  void everyMemberIsReachedOnceAndRelaysAreEligible() {
    Random random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      int voterCount = random.nextInt(1, 1001);
      List<Peer> members = createMembers(voterCount + random.nextInt(31));
      List<Peer> demoted = new ArrayList<>(members.subList(0, voterCount));
      Collections.shuffle(demoted, random);
      demoted.subList(random.nextInt(voterCount), voterCount).clear();
      Function<Peer, Roster> rosters = createRosters(members, voterCount, demoted);
      Roster roster = rosters.apply(rosters.apply(members.getFirst()).getLeader());
      RelayGroups groups = new RelayGroups(roster, 16);

      List<Peer> reached = new ArrayList<>(groups.getDirectMembers());
      reached.add(roster.getSelf());
      for (Peer relay : groups.getRelays()) {
        List<Peer> children = new RelayGroups(rosters.apply(relay), 16).getNeighbors();
        assertThat(children).hasSizeLessThan(16);
        reached.add(relay);
        reached.addAll(children);
      }
      assertThat(groups.getRelays()).allMatch(roster::isEligible);
      reached.sort(Comparator.comparingLong(Peer::id));
      assertThat(reached).isEqualTo(members);
    }
  }

  @Test
  void demotionReplacesAtMostOneRelay() {
    List<Peer> members = createMembers(400);
    List<Peer> previousRelays = listRelays(members, List.of());

    assertThat(previousRelays).hasSize(25);
    for (Peer demoted : members.subList(3, 400)) {
      assertThat(listRelays(members, List.of(demoted)))
          .filteredOn(relay -> !previousRelays.contains(relay))
          .hasSizeLessThanOrEqualTo(1);
    }
  }

  @Test
  void smallGroupHasNoRelays() {
    assertThat(listRelays(createMembers(40), List.of())).isEmpty();
  }

  private static List<Peer> listRelays(List<Peer> voters, List<Peer> demoted) {
    return new RelayGroups(
            createRosters(voters, voters.size(), demoted).apply(voters.getFirst()), 16)
        .getRelays();
  }

  private static List<Peer> createMembers(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(id -> new Peer(id, "m", "h", "h:" + id))
        .toList();
  }

  private static Function<Peer, Roster> createRosters(
      List<Peer> members, int voterCount, List<Peer> demoted) {
    List<Peer> voters = members.subList(0, voterCount);
    Roles roles =
        new Roles(
            voters.stream().filter(voter -> !demoted.contains(voter)).limit(3).toList(), demoted);
    return self -> new Roster(self, voters, members.subList(voterCount, members.size()), roles);
  }
}
