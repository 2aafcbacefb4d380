package org.baton.protocols;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.spi.Roster;

/** The members of a group, from which a test derives each member's roster. */
public record TestGroup(
    List<Peer> voters, List<Peer> learners, Roles roles, List<Long> idsByPosition) {
  /**
   * Creates a group on eight hosts, the first of which shares no memory. The first three eligible
   * voters are the coordinators.
   */
  public static TestGroup create(int voterCount, int learnerCount, int demotedPercent, long seed) {
    Random random = new Random(seed);
    List<Peer> members =
        IntStream.range(0, voterCount + learnerCount)
            .mapToObj(
                rank -> new Peer(random.nextLong(), "m" + rank, "host" + rank % 8, "", rank % 8))
            .toList();
    List<Peer> voters = members.subList(0, voterCount);
    List<Peer> shuffled = new ArrayList<>(voters);
    Collections.shuffle(shuffled, random);
    List<Peer> demoted = shuffled.subList(0, (voterCount - 1) * demotedPercent / 100);
    List<Peer> coordinators =
        voters.stream().filter(voter -> !demoted.contains(voter)).limit(3).toList();
    return new TestGroup(
        voters,
        members.subList(voterCount, members.size()),
        new Roles(coordinators, demoted),
        members.stream().map(Peer::id).toList());
  }

  public static TestGroup create(int voterCount) {
    return create(voterCount, 0, 0, 1);
  }

  /** Generates groups with up to {@code maxVoterCount} voters, some learners and any demotions. */
  public static Arbitrary<TestGroup> generateGroups(int maxVoterCount) {
    return Combinators.combine(
            Arbitraries.integers().between(1, maxVoterCount),
            Arbitraries.integers().between(0, 30),
            Arbitraries.integers().between(0, 100),
            Arbitraries.longs())
        .as(TestGroup::create);
  }

  public List<Peer> getMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public Roster createRoster(Peer self) {
    return new Roster(self, voters, learners, roles).withPositions(idsByPosition);
  }

  public TestGroup demote(Peer member) {
    List<Peer> demoted =
        Stream.concat(roles.demoted().stream(), Stream.of(member)).distinct().toList();
    return new TestGroup(voters, learners, new Roles(roles.coordinators(), demoted), idsByPosition);
  }

  /** Removes a voter that has no role. Its position stays vacant, as in a large group. */
  public TestGroup removeVoter(int rank) {
    List<Peer> remaining = new ArrayList<>(voters);
    remaining.set(rank, remaining.getLast());
    remaining.removeLast();
    return new TestGroup(remaining, learners, roles, idsByPosition);
  }

  @Override
  public String toString() {
    return "%d voters, %d learners, %s".formatted(voters.size(), learners.size(), roles);
  }
}
