package org.baton.core.state;

import java.util.Collection;
import java.util.List;
import org.baton.api.Peer;

/**
 * Some members of a generation whose files name no founder. An id is random, and belongs to one
 * generation of one history, so a record that lists any of {@code ids} descends from that
 * generation.
 *
 * @param ids empty if the files name a founder, or no member
 */
public record MemberSample(List<Long> ids) {
  public static final MemberSample EMPTY = new MemberSample(List.of());

  private static final int MAX_ID_COUNT = 16;

  /** Selects the lowest ids, which are a uniform sample of {@code members}. */
  public static MemberSample of(List<Peer> members) {
    return new MemberSample(
        members.stream().map(Peer::id).distinct().sorted().limit(MAX_ID_COUNT).toList());
  }

  /** Returns false for an empty sample, which is no evidence of another history. */
  public boolean isDisjointFrom(Collection<Long> memberIds) {
    return !ids.isEmpty() && ids.stream().noneMatch(memberIds::contains);
  }
}
