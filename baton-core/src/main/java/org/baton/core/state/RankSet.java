package org.baton.core.state;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.baton.api.Peer;

/** An immutable set of ranks, which takes one bit per member on the wire. */
public record RankSet(List<Long> words) {
  public static RankSet of(int... ranks) {
    BitSet bits = new BitSet();
    Arrays.stream(ranks).forEach(bits::set);
    return new RankSet(Arrays.stream(bits.toLongArray()).boxed().toList());
  }

  /** Returns the ids of those of {@code voters} whose index is in this set. */
  List<Long> selectIds(List<Peer> voters) {
    return toBitSet().get(0, voters.size()).stream()
        .mapToObj(rank -> voters.get(rank).id())
        .toList();
  }

  private BitSet toBitSet() {
    return BitSet.valueOf(words.stream().mapToLong(Long::longValue).toArray());
  }
}
