package org.baton.core.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a group remembers about views of one member. Such a view restarts from one directory, which
 * cannot tell whether it is an old copy.
 *
 * @param addresses where the voters of the first and of the latest such views ran
 * @param needsSecondCopy {@code archiveMembers} is not 1, so a sole voter takes no sends or swaps
 */
public record SoleVoters(List<String> addresses, boolean needsSecondCopy) {
  public static final SoleVoters NONE = new SoleVoters(List.of(), false);

  public static final String SWAP_REFUSAL =
      "a group of one member has no second copy of a swap; repeat the request once a second member has joined";

  private static final int MAX_ADDRESS_COUNT = 32;

  /** The first address never expires. A record of release 0.2.0 or earlier lacks it. */
  public SoleVoters withFounderAddress(String address) {
    return new SoleVoters(
        Stream.concat(Stream.of(address), addresses.stream())
            .distinct()
            .limit(MAX_ADDRESS_COUNT)
            .toList(),
        needsSecondCopy);
  }

  SoleVoters requireSecondCopy() {
    return new SoleVoters(addresses, true);
  }

  SoleVoters addCommittedView(DurableView view) {
    List<String> next = new ArrayList<>(addresses);
    if (view.voters().size() == 1 && !next.contains(view.voters().getFirst().address())) {
      next.add(view.voters().getFirst().address());
    }
    if (next.size() > MAX_ADDRESS_COUNT) {
      next.remove(1);
    }
    return new SoleVoters(List.copyOf(next), needsSecondCopy);
  }
}
