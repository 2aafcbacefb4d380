package org.baton.core.member.transfer;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.baton.api.Peer;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.Roster;
import org.baton.spi.service.Randomness;

/**
 * Selects a joiner's donor, so that a snapshot crosses each host's link once, and a host uploads
 * through one member, whose limit on receivers is then that of the link.
 */
final class DonorSelector {
  /** A waiting joiner asks at most this many donors in each round. Each may cost a handshake. */
  private static final int MAX_BUSY_COUNT = 3;

  private static final long ROUND_NANOS = TimingConfig.DEFAULT.getGracePeriodNanos();

  private final Randomness randomness;
  private final Set<Peer> failedDonors = new HashSet<>();

  /** The part of {@link #failedDonors} that may only have lacked the state, until it votes. */
  private final Set<Peer> failedLearners = new HashSet<>();

  private final Set<Peer> busyDonors = new HashSet<>();

  /** The members that a donor has served, which can be donors before they vote. */
  private final Set<Long> referralIds = new HashSet<>();

  private List<Peer> earlierLearners = List.of();
  private long roundStartNanos = Long.MIN_VALUE / 2;

  DonorSelector(Randomness randomness) {
    this.randomness = randomness;
  }

  /** Records the learners that precede {@code self}, because each removal reorders them. */
  void recordEntry(Peer self, Membership membership) {
    earlierLearners = membership.learners().stream().takeWhile(it -> !it.equals(self)).toList();
  }

  void markFailed(Peer donor, boolean isLearner) {
    failedDonors.add(donor);
    if (isLearner) {
      failedLearners.add(donor);
    }
  }

  /** Returns whether the joiner may ask another donor in this round. */
  boolean markBusy(Peer donor, List<Long> newReferralIds, long nowNanos) {
    referralIds.addAll(newReferralIds);
    if (nowNanos - roundStartNanos >= ROUND_NANOS) {
      roundStartNanos = nowNanos;
      busyDonors.clear();
    }
    busyDonors.add(donor);
    return busyDonors.size() < MAX_BUSY_COUNT;
  }

  boolean isBusy(Peer donor) {
    return busyDonors.contains(donor);
  }

  /**
   * Prefers a member that is not suspected, then one on this member's host, and then one without
   * the work of a coordinator. If that host has none, only its first learner asks another host.
   */
  Peer selectDonor(Roster roster, Membership membership) {
    List<Peer> promoted = failedLearners.stream().filter(it -> roster.isVoter(it.id())).toList();
    promoted.forEach(failedLearners::remove);
    promoted.forEach(failedDonors::remove);
    if (failedDonors.containsAll(roster.getVoters())) {
      failedDonors.clear();
    }
    Predicate<Peer> isLocal = it -> it.host().equals(roster.getSelf().host());
    List<Peer> candidates =
        roster.getMembers().stream()
            .filter(it -> roster.isVoter(it.id()) || referralIds.contains(it.id()))
            .filter(it -> !failedDonors.contains(it) && !it.equals(roster.getSelf()))
            .toList();
    candidates = prefer(candidates, it -> !isSuspected(it, roster, membership));
    if (candidates.stream().anyMatch(isLocal)) {
      candidates = prefer(candidates, isLocal);
    } else {
      Optional<Peer> earlierLearner =
          earlierLearners.stream()
              .filter(it -> isLocal.test(it) && !failedDonors.contains(it))
              .filter(membership.learners()::contains)
              .findFirst();
      if (earlierLearner.isPresent()) {
        return earlierLearner.get();
      }
      candidates = selectOnePerHost(candidates, membership);
    }
    candidates = prefer(candidates, it -> !isBusy(it));
    candidates = prefer(candidates, it -> !roster.getCoordinators().contains(it));
    return candidates.get((int) randomness.nextLong(candidates.size()));
  }

  /** The demotion of the joiner's own node, as for a full link, does not affect their transfer. */
  static boolean isSuspected(Peer donor, Roster roster, Membership membership) {
    return roster.getDemotedMembers().contains(donor)
        && !membership.findNodeOf(donor.id()).equals(membership.findNodeOf(roster.getSelf().id()));
  }

  /** All joiners select the same members. A delegate's uploads would delay its node. */
  private static List<Peer> selectOnePerHost(List<Peer> candidates, Membership membership) {
    Set<Peer> delegates =
        membership.nodes().stream().map(Node::delegate).collect(Collectors.toSet());
    return candidates.stream()
        .collect(Collectors.groupingBy(Peer::host, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(members -> prefer(members, it -> !membership.roles().coordinators().contains(it)))
        .map(members -> prefer(members, it -> !delegates.contains(it)).getFirst())
        .toList();
  }

  private static List<Peer> prefer(List<Peer> candidates, Predicate<Peer> condition) {
    List<Peer> matching = candidates.stream().filter(condition).toList();
    return matching.isEmpty() ? candidates : matching;
  }
}
