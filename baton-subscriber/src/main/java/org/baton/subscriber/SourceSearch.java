package org.baton.subscriber;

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
import org.baton.core.member.history.GapReport;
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
  private final List<GapReport> gapReports = new ArrayList<>();
  private final Set<String> referredAddresses = new LinkedHashSet<>();
  private Sources sources = new Sources(List.of(), List.of());

  /** Further members whose answers are awaited, because the sources may omit a holder. */
  private List<String> otherMembers = List.of();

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
    if (gapReports.stream().allMatch(it -> it.memberAddresses().isEmpty())) {
      excludeOtherMembers();
    }
    gapReports.clear();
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

  void recordGapReport(GapReport report) {
    gapReports.add(report);
    if (!otherMembers.isEmpty() && !report.memberAddresses().isEmpty()) {
      includeAllMembers();
    }
  }

  /** Extends the next rounds to the members that this one has named. Returns true for a new one. */
  boolean includeAllMembers() {
    Set<String> awaited = Set.copyOf(listAwaitedAddresses());
    gapReports.stream()
        .map(GapReport::memberAddresses)
        .filter(it -> !it.isEmpty())
        .forEach(it -> otherMembers = it);
    return !awaited.containsAll(otherMembers);
  }

  /** Ends the effect of {@link #includeAllMembers}. */
  void excludeOtherMembers() {
    otherMembers = List.of();
  }

  /** Returns why a directory that no member serves may retain what this round has not found. */
  Optional<String> findUnavailability() {
    return gapReports.stream()
        .map(GapReport::unavailability)
        .filter(it -> !it.isEmpty())
        .findFirst();
  }

  /**
   * Returns {@code common}, unless the messages that it reports as trimmed may be retained, and no
   * member's retention has deleted the last of them.
   */
  SubscriptionException applyUnavailability(SubscriptionException common) {
    long nextIndex = common.getIndex();
    String unavailability = findUnavailability().orElse(null);
    if (common.getReason() != Reason.HISTORY_TRIMMED || nextIndex <= 1 || unavailability == null) {
      return common;
    }
    return hasTrimmed(nextIndex - 1)
        ? new SubscriptionException(
            Reason.HISTORY_TRIMMED,
            nextIndex,
            "the retention has deleted the messages before index %d from the running archives, and %s"
                .formatted(nextIndex, unavailability))
        : new SubscriptionException(
            Reason.HISTORY_UNAVAILABLE,
            nextIndex,
            "the messages before index %d may be retained, but %s"
                .formatted(nextIndex, unavailability));
  }

  /** Tells whether a member has reported in this round that its retention deleted that message. */
  boolean hasTrimmed(long index) {
    return gapReports.stream().anyMatch(it -> it.hasTrimmed(index));
  }

  /** Is empty at the end of the round. The random order spreads subscribers over the archives. */
  Optional<String> selectNext() {
    if (findCommonFailure().filter(it -> !FOREIGN_REASONS.contains(it.getReason())).isPresent()
        && knowsSources()) {
      return Optional.empty();
    }
    return Stream.of(
            sources.archives(),
            sources.formerArchives(),
            otherMembers,
            List.copyOf(referredAddresses),
            seeds)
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
    List<String> addresses = listAwaitedAddresses();
    if (!failures.keySet().containsAll(addresses)) {
      return Optional.empty();
    }
    List<SubscriptionException> answers = addresses.stream().map(failures::get).toList();
    return answers.stream().map(SubscriptionException::getReason).distinct().count() > 1
        ? Optional.empty()
        : answers.stream().min(Comparator.comparingLong(SourceSearch::getRank));
  }

  private List<String> listAwaitedAddresses() {
    return Stream.of(sources.archives(), sources.formerArchives(), otherMembers)
        .flatMap(List::stream)
        .toList();
  }

  /** Prefers the answer with the most history. */
  private static long getRank(SubscriptionException failure) {
    return failure.getReason() == Reason.HISTORY_TRIMMED && failure.getIndex() > 0
        ? Long.MIN_VALUE + failure.getIndex()
        : -failure.getIndex();
  }
}
