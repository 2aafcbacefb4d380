package org.baton.core.node.view;

import java.util.ArrayList;
import java.util.List;
import org.baton.core.service.Status;

/**
 * Checks that a voter that lags can catch up from any majority. A node holds no slot from before
 * its admission, so a majority of laggards and newer nodes would stop for good.
 */
record CatchUpSources(List<Voter> voters) {
  /** A voter whose node was admitted in {@code entryEpoch}, and has reached {@code epoch}. */
  record Voter(long memberId, long entryEpoch, long epoch) {
    static Voter of(long memberId, Status status) {
      return new Voter(memberId, status.entryEpoch(), status.epoch());
    }
  }

  CatchUpSources withVoter(Voter voter) {
    List<Voter> extended = new ArrayList<>(voters);
    extended.add(voter);
    return new CatchUpSources(extended);
  }

  /** Returns the voters that lack slots from before the admission of another voter's node. */
  List<Voter> listLaggards() {
    long maxEntryEpoch = getMaxEntryEpoch();
    return voters.stream().filter(it -> it.epoch() < maxEntryEpoch).toList();
  }

  /** Tells whether every majority has a voter that holds all slots that the laggards lack. */
  boolean hasSourceInEveryMajority() {
    long maxEntryEpoch = getMaxEntryEpoch();
    long minEpoch = voters.stream().mapToLong(Voter::epoch).min().orElse(0);
    long sourceCount =
        voters.stream()
            .filter(it -> it.entryEpoch() <= minEpoch && it.epoch() >= maxEntryEpoch)
            .count();
    return 2 * sourceCount >= voters.size();
  }

  private long getMaxEntryEpoch() {
    return voters.stream().mapToLong(Voter::entryEpoch).max().orElse(0);
  }
}
