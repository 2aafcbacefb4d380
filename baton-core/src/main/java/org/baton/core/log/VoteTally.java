package org.baton.core.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.spi.Roster;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.service.Round;

/** The votes of one round that this member has collected. Votes of any other round never count. */
public final class VoteTally {
  /** The voter with this rank holds all slots up to {@code slotIndex}. */
  public record Vote(int rank, long slotIndex) {}

  private final Round round;
  private final int majority;
  private final long[] votes;
  private final BitSet knownRanks = new BitSet();
  private final Map<Long, Long> sentVersions = new HashMap<>();
  private long version;
  private long majorityIndex;
  private int votesAboveMajorityIndex;

  public VoteTally(Round round, Roster roster) {
    this.round = round;
    this.majority = roster.getMajority();
    this.votes = new long[roster.getVoters().size()];
  }

  Round getRound() {
    return round;
  }

  public long getVote(int rank) {
    return rank >= 0 && rank < votes.length ? votes[rank] : 0;
  }

  /** Returns the last slot that a majority has voted for, or 0. */
  public long getMajorityIndex() {
    if (votesAboveMajorityIndex >= majority) {
      long[] sorted = votes.clone();
      Arrays.sort(sorted);
      majorityIndex = sorted[sorted.length - majority];
      votesAboveMajorityIndex = (int) Arrays.stream(votes).filter(v -> v > majorityIndex).count();
    }
    return majorityIndex;
  }

  /** Records votes, and tells whether any was new. */
  public boolean addAll(List<Vote> newVotes) {
    boolean changed = false;
    for (Vote vote : newVotes) {
      changed |= add(vote.rank(), vote.slotIndex());
    }
    return changed;
  }

  /** Records a vote, and tells whether it was new. */
  boolean add(int rank, long slotIndex) {
    if (rank < 0 || rank >= votes.length) {
      throw new MalformedMessageException("rank " + rank + " is no voter in " + round);
    }
    if (slotIndex <= votes[rank]) {
      return false;
    }
    if (votes[rank] <= majorityIndex && slotIndex > majorityIndex) {
      votesAboveMajorityIndex++;
    }
    votes[rank] = slotIndex;
    knownRanks.set(rank);
    version++;
    return true;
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
      if (votes[rank] > decidedIndex) {
        list.add(new Vote(rank, votes[rank]));
      }
    }
    return list;
  }
}
