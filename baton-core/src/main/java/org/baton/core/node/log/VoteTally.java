package org.baton.core.node.log;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.baton.api.Peer;
import org.baton.core.state.Quorums;
import org.baton.spi.Roster;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.service.Round;

/**
 * The votes of one round that this node has collected. Votes of any other round never count.
 *
 * <p>A majority counts members. A node does not name those that voted: its k-th entry here is the
 * last slot that at least k of them acknowledged. Repeated votes, also from different delegates,
 * therefore never add up.
 */
public final class VoteTally {
  /**
   * The node with this rank holds the slots up to {@code slotIndex}, as {@code voterCount} of its
   * voters have acknowledged.
   */
  public record Vote(int rank, int voterCount, long slotIndex) {}

  private final Round round;
  private final int majority;

  /** Where each node's entries start in {@link #votes}, followed by where the last ones end. */
  private final int[] offsets;

  private final long[] votes;
  private final BitSet knownRanks = new BitSet();
  private final Map<Long, Long> sentVersions = new HashMap<>();
  private long version;
  private long majorityIndex;
  private int votesAboveMajorityIndex;

  VoteTally(Round round, Roster roster) {
    this(round, roster.getVoters(), roster::getWeight);
  }

  private VoteTally(Round round, List<Peer> nodes, ToIntFunction<Peer> weights) {
    this.round = round;
    this.offsets = new int[nodes.size() + 1];
    for (int rank = 0; rank < nodes.size(); rank++) {
      offsets[rank + 1] = offsets[rank] + weights.applyAsInt(nodes.get(rank));
    }
    this.votes = new long[offsets[nodes.size()]];
    this.majority = Quorums.getMajoritySize(votes.length);
  }

  /** Creates a tally in which each voting node has one vote. */
  public static VoteTally createUnweighted(Round round, Roster roster) {
    return new VoteTally(round, roster.getVoters(), _ -> 1);
  }

  Round getRound() {
    return round;
  }

  /** Returns the highest vote of the node with this rank, or 0. */
  public long getVote(int rank) {
    return getWeight(rank) > 0 ? votes[offsets[rank]] : 0;
  }

  /** Returns the last slot that a majority has voted for, or 0. */
  public long getMajorityIndex() {
    while (votesAboveMajorityIndex >= majority) {
      // The votes span few slots, so stepping to the next one is cheaper than sorting them.
      majorityIndex = findLowestVoteAbove(majorityIndex);
      for (long vote : votes) {
        votesAboveMajorityIndex -= vote == majorityIndex ? 1 : 0;
      }
    }
    return majorityIndex;
  }

  /** Records votes, and tells whether any was new. */
  public boolean addAll(List<Vote> newVotes) {
    boolean changed = false;
    for (Vote vote : newVotes) {
      changed |= add(vote);
    }
    return changed;
  }

  /** Records a vote, and tells whether it was new. */
  boolean add(Vote vote) {
    if (vote.voterCount() < 1 || vote.voterCount() > getWeight(vote.rank())) {
      throw new MalformedMessageException(vote + " does not match the voters of " + round);
    }
    long previousVersion = version;
    int offset = offsets[vote.rank()];
    for (int index = offset + vote.voterCount() - 1;
        index >= offset && votes[index] < vote.slotIndex();
        index--) {
      if (votes[index] <= majorityIndex && vote.slotIndex() > majorityIndex) {
        votesAboveMajorityIndex++;
      }
      votes[index] = vote.slotIndex();
      version++;
    }
    knownRanks.set(vote.rank());
    return version > previousVersion;
  }

  /** Tells whether the tally has changed since the last call for {@code destination}. */
  public boolean markSent(Peer destination) {
    Long sentVersion = sentVersions.put(destination.id(), version);
    return sentVersion == null || sentVersion < version;
  }

  /** Returns the votes that can still decide something. */
  public List<Vote> listVotesAfter(long decidedIndex) {
    List<Vote> list = new ArrayList<>();
    for (int rank = knownRanks.nextSetBit(0); rank >= 0; rank = knownRanks.nextSetBit(rank + 1)) {
      collectVotes(rank, decidedIndex, list);
    }
    return list;
  }

  List<Vote> listVotesOf(int rank) {
    List<Vote> list = new ArrayList<>();
    collectVotes(rank, 0, list);
    return list;
  }

  private void collectVotes(int rank, long decidedIndex, List<Vote> output) {
    long coveredIndex = decidedIndex;
    for (int voterCount = getWeight(rank); voterCount > 0; voterCount--) {
      long slotIndex = votes[offsets[rank] + voterCount - 1];
      if (slotIndex > coveredIndex) {
        coveredIndex = slotIndex;
        output.add(new Vote(rank, voterCount, slotIndex));
      }
    }
  }

  private long findLowestVoteAbove(long slotIndex) {
    long lowest = Long.MAX_VALUE;
    for (long vote : votes) {
      lowest = vote > slotIndex ? Math.min(lowest, vote) : lowest;
    }
    return lowest;
  }

  private int getWeight(int rank) {
    return rank >= 0 && rank < offsets.length - 1 ? offsets[rank + 1] - offsets[rank] : 0;
  }
}
