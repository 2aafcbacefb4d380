package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.baton.spi.Roster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** The order in which voters become candidates after the coordinators have failed. */
class CandidateOrderTest {
  static final int[] VOTER_COUNTS = {65, 100, 210, 400, 512, 997, 1000, 1024, 2310, 4096};

  @ParameterizedTest
  @FieldSource("VOTER_COUNTS")
  void listsEachVoterOnce(int voterCount) {
    assertThat(Arrays.stream(listFirstCandidateRanks(voterCount, voterCount)).sorted().toArray())
        .isEqualTo(IntStream.range(0, voterCount).toArray());
  }

  @ParameterizedTest
  @FieldSource("VOTER_COUNTS")
  void noContiguousMinorityContainsTheFirstFourCandidates(int voterCount) {
    int[] ranks = listFirstCandidateRanks(4, voterCount);
    for (int startRank : ranks) {
      assertThat(Arrays.stream(ranks).map(rank -> Math.floorMod(rank - startRank, voterCount)))
          .as("cyclic distances from rank %d", startRank)
          .anyMatch(distance -> distance >= voterCount / 2);
    }
  }

  @ParameterizedTest
  @FieldSource("VOTER_COUNTS")
  void noResidueClassContainsTheFirstFourCandidates(int voterCount) {
    int[] ranks = listFirstCandidateRanks(4, voterCount);
    assertThat(IntStream.range(2, voterCount))
        .noneMatch(
            modulus -> Arrays.stream(ranks).allMatch(rank -> (rank - ranks[0]) % modulus == 0));
  }

  @ParameterizedTest
  @CsvSource({"1600, 18", "10000, 51"})
  void limitsCandidateRateAfterABurst(int delayMillis, int expectedCount) {
    Roster roster = new ReportingGroup(1000).roster;

    assertThat(roster.getVoters().stream().map(new CandidateOrder(roster)::getDelayNanos))
        .filteredOn(delayNanos -> delayNanos <= MILLISECONDS.toNanos(delayMillis))
        .hasSize(expectedCount);
  }

  private static int[] listFirstCandidateRanks(int candidateCount, int voterCount) {
    Roster roster = new ReportingGroup(voterCount).roster;
    return new CandidateOrder(roster)
        .getPacedVoters().stream()
            .limit(candidateCount)
            .mapToInt(voter -> roster.getRank(voter.id()))
            .toArray();
  }
}
