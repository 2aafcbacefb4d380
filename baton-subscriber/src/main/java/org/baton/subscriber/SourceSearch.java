package org.baton.subscriber;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.baton.api.SubscriptionException;
import org.baton.api.SubscriptionException.Reason;
import org.baton.subscriber.SubscriptionMessage.Sources;

/**
 * Chooses the members that a subscriber asks, in rounds. One member may lag, or lack a part of the
 * history, so a round has a failure only if all members that may have history agree on it. An
 * address may also lead to another group, so only members of the subscriber's own name the sources.
 */
final class SourceSearch {
  /** A member of another group may give these answers. */
  private static final Set<Reason> FOREIGN_REASONS =
      Set.of(Reason.OTHER_GROUP, Reason.REFUSED, Reason.UNSUPPORTED);

  private final List<String> seeds;
  private final RandomGenerator random;
  private final Set<String> askedAddresses = new HashSet<>();
  private final Map<String, SubscriptionException> failures = new LinkedHashMap<>();
  private final Map<String, String> unavailabilities = new LinkedHashMap<>();
  private final Set<String> referredAddresses = new LinkedHashSet<>();
  private Sources sources = new Sources(List.of(), List.of());

  SourceSearch(List<String> seeds, RandomGenerator random) {
    this.seeds = seeds;
    this.random = random;
  }

  void setSources(Sources latest) {
    if (!latest.archives().isEmpty()) {
      sources = latest;
      referredAddresses.clear();
    }
  }

  /** These are asked until the next {@link #setSources}, but their answers are not awaited. */
  void addReferrals(Sources referrals) {
    referredAddresses.addAll(referrals.archives());
    referredAddresses.addAll(referrals.formerArchives());
  }

  private boolean knowsSources() {
    return !sources.archives().isEmpty();
  }

  void startRound() {
    askedAddresses.clear();
    failures.clear();
    unavailabilities.clear();
  }

  /** The member at {@code address} is not asked again in this round. */
  void exclude(String address) {
    askedAddresses.add(address);
  }

  void recordFailure(String address, SubscriptionException failure) {
    failures.put(address, failure);
  }

  /** {@code named} has the sources that the member at {@code address} knows. */
  void recordFailure(String address, SubscriptionException failure, Sources named) {
    recordFailure(address, failure);
    if (!FOREIGN_REASONS.contains(failure.getReason())) {
      setSources(named);
    }
  }

  /** See {@link SubscriptionMessage.Failure#unavailability}. Follows {@link #recordFailure}. */
  void recordUnavailability(String address, String detail) {
    if (!detail.isEmpty()) {
      unavailabilities.put(address, detail);
    }
  }

  /** Returns {@code common}, unless the messages that it reports as trimmed may be retained. */
  SubscriptionException applyUnavailability(SubscriptionException common) {
    for (var entry : unavailabilities.entrySet()) {
      if (common.getReason() == Reason.HISTORY_TRIMMED
          && common.getIndex() > 0
          && requireNonNull(failures.get(entry.getKey())).getIndex() == common.getIndex()) {
        return new SubscriptionException(
            Reason.HISTORY_UNAVAILABLE,
            common.getIndex(),
            "the messages before index %d precede a restart and may be retained, but %s"
                .formatted(common.getIndex(), entry.getValue()));
      }
    }
    return common;
  }

  /** Is empty at the end of the round. The random order spreads subscribers over the archives. */
  Optional<String> selectNext() {
    if (findCommonFailure().filter(it -> !FOREIGN_REASONS.contains(it.getReason())).isPresent()
        && knowsSources()) {
      return Optional.empty();
    }
    return Stream.of(
            sources.archives(), sources.formerArchives(), List.copyOf(referredAddresses), seeds)
        .flatMap(this::shuffle)
        .filter(it -> !askedAddresses.contains(it))
        .findFirst();
  }

  private Stream<String> shuffle(List<String> addresses) {
    List<String> copy = new ArrayList<>(addresses);
    Collections.shuffle(copy, random);
    return copy.stream();
  }

  /** Before any member has named the sources, every seed must have failed. */
  Optional<SubscriptionException> findCommonFailure() {
    if (!knowsSources()) {
      return failures.values().stream()
          .findFirst()
          .filter(_ -> failures.keySet().containsAll(seeds));
    }
    List<String> addresses = new ArrayList<>(sources.archives());
    addresses.addAll(sources.formerArchives());
    if (!failures.keySet().containsAll(addresses)) {
      return Optional.empty();
    }
    List<SubscriptionException> answers = addresses.stream().map(failures::get).toList();
    return answers.stream().map(SubscriptionException::getReason).distinct().count() > 1
        ? Optional.empty()
        : answers.stream().min(Comparator.comparingLong(SourceSearch::getRank));
  }

  /** Prefers the answer with the most history. */
  private static long getRank(SubscriptionException failure) {
    return failure.getReason() == Reason.HISTORY_TRIMMED && failure.getIndex() > 0
        ? Long.MIN_VALUE + failure.getIndex()
        : -failure.getIndex();
  }
}
