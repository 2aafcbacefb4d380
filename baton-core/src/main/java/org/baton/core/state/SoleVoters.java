package org.baton.core.state;

import java.util.List;

/**
 * What a group permits in a view of one member. Its only directory cannot tell whether it is an old
 * copy, after which the member admitted others.
 *
 * @param addresses empty. It only keeps the position of a stored field
 * @param needsSecondCopy {@code archiveMembers} is not 1, so a sole voter takes no sends or swaps
 * @param isUnsealed another view may follow this record's. False once {@link Durability#isSealed},
 *     and in the records of release 0.3.0 and earlier
 */
public record SoleVoters(List<String> addresses, boolean needsSecondCopy, boolean isUnsealed) {
  public static final SoleVoters NONE = new SoleVoters(false, true);

  public static final String SWAP_REFUSAL =
      "a group of one member has no second copy of a swap; repeat the request once a second member has joined";

  public SoleVoters(boolean needsSecondCopy, boolean isUnsealed) {
    this(List.of(), needsSecondCopy, isUnsealed);
  }
}
