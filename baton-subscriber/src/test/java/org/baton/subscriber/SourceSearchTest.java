package org.baton.subscriber;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.baton.api.SubscriptionException;
import org.baton.api.SubscriptionException.Reason;
import org.baton.subscriber.SubscriptionMessage.Sources;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One of two seeds leads to another group. */
class SourceSearchTest {
  private static final String OWN_SEED = "own:1";
  private static final String STALE_SEED = "stale:1";
  private static final String OWN_ARCHIVE = "own:2";
  private static final Sources FOREIGN_SOURCES = new Sources(List.of(STALE_SEED), List.of());

  private final SourceSearch search =
      new SourceSearch(List.of(OWN_SEED, STALE_SEED), new SplittableRandom(1));

  @ParameterizedTest
  @EnumSource(names = {"OTHER_GROUP", "REFUSED", "UNSUPPORTED"})
  void roundFailsOnlyOnceEverySeedHasRefused(Reason reason) {
    recordFailure(STALE_SEED, reason);

    assertThat(listRemainingAddresses()).containsExactly(OWN_SEED);
    assertThat(search.findCommonFailure()).isEmpty();

    recordFailure(OWN_SEED, reason);

    assertThat(search.findCommonFailure()).map(SubscriptionException::getReason).contains(reason);
  }

  @Test
  void anotherGroupDoesNotReplaceTheSources() {
    search.setSources(new Sources(List.of(OWN_ARCHIVE), List.of()));

    search.addReferrals(FOREIGN_SOURCES);
    recordFailure(STALE_SEED, Reason.OTHER_GROUP);

    assertThat(listRemainingAddresses()).containsExactly(OWN_ARCHIVE, OWN_SEED);
    assertThat(search.findCommonFailure()).isEmpty();
  }

  @Test
  void seedsAreAskedAlthoughAnotherGroupHasTheAddressOfEveryArchive() {
    search.setSources(new Sources(List.of(STALE_SEED), List.of()));

    recordFailure(STALE_SEED, Reason.OTHER_GROUP);

    assertThat(listRemainingAddresses()).containsExactly(OWN_SEED);
  }

  private void recordFailure(String address, Reason reason) {
    search.exclude(address);
    search.recordFailure(address, new SubscriptionException(reason, 0, ""), FOREIGN_SOURCES);
  }

  private List<String> listRemainingAddresses() {
    List<String> addresses = new ArrayList<>();
    for (Optional<String> next = search.selectNext();
        next.isPresent();
        next = search.selectNext()) {
      addresses.add(next.get());
      search.exclude(next.get());
    }
    return addresses;
  }
}
