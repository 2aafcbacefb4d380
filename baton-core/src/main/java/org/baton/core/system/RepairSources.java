package org.baton.core.system;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the member to ask for missing data. A few fixed neighbors come first, which bounds the
 * number of links; they are far apart in rank, so they rarely depend on the same relay.
 *
 * <p>Any other source may need a new connection. When the whole group is late, hundreds of members
 * opening those would keep it late, so only a few do, and the others learn from their neighbors.
 *
 * <p>A demoted or silent neighbor is replaced by a member that was just heard, which is running and
 * has a connection already. See journal/eviction.md.
 */
public final class RepairSources {
  private static final int NEIGHBOR_COUNT = 4;

  /** About this many members ask beyond their links in one attempt. */
  private static final int UNLINKED_REQUESTER_COUNT = 32;

  /** After this many attempts, every kind of source has been asked. */
  public static final int CYCLE_LENGTH = 5;

  private static final long ANSWER_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  /** A silent source is asked again after this time, because the request may have been lost. */
  private static final long SILENCE_EXPIRY_NANOS = SECONDS.toNanos(5);

  /** A stalled member hears the leader at least this often. */
  private static final long RECENT_CONTACT_NANOS = MILLISECONDS.toNanos(400);

  private final Clock clock;
  private final Randomness randomness;
  private final Transport transport;
  private final boolean holdersAreLinked;
  private final Map<Peer, Long> firstUnansweredNanos = new HashMap<>();
  private @Nullable Roster roster;
  private List<Peer> neighbors = List.of();

  /** {@code holdersAreLinked} tells whether holders and origins already have a connection here. */
  public RepairSources(ModuleContext context, boolean holdersAreLinked) {
    this.clock = context.require(Clock.SERVICE);
    this.randomness = context.require(Randomness.SERVICE);
    this.transport = context.require(Transport.SERVICE);
    this.holdersAreLinked = holdersAreLinked;
  }

  /** Silent sources stay silent, because the roster changes most often while members fail. */
  public void updateRoster(Roster newRoster) {
    roster = newRoster;
    neighbors = listNeighbors(newRoster, 1).distinct().toList();
    firstUnansweredNanos.keySet().removeIf(source -> newRoster.getRank(source.id()) < 0);
  }

  /**
   * Lists the members that this one asks first if {@code direction} is 1, and those that ask it if
   * -1.
   */
  public static Stream<Peer> listNeighbors(Roster roster, int direction) {
    List<Peer> voters = roster.getVoters();
    int selfRank = roster.getRank(roster.getSelf().id());
    // The distances change only when the size passes a power of two.
    return IntStream.range(0, NEIGHBOR_COUNT)
        .map(i -> 1 + i + i * Integer.highestOneBit(voters.size()) / NEIGHBOR_COUNT)
        .mapToObj(
            distance -> voters.get(Math.floorMod(selfRank + direction * distance, voters.size())));
  }

  /**
   * Returns the source for an attempt, counted from 0.
   *
   * @param holder a member that is known to have had the data
   * @param originId the member that created the data
   */
  public Peer select(int attempt, @Nullable Peer holder, long originId) {
    Roster current = requireNonNull(roster);
    List<Peer> members = current.getMembers();
    boolean mayConnect = randomness.nextLong(members.size()) < UNLINKED_REQUESTER_COUNT;
    Peer source =
        switch (attempt % CYCLE_LENGTH) {
          case 1 -> holdersAreLinked || mayConnect ? holder : null;
          case 3 -> holdersAreLinked || mayConnect ? current.findMember(originId) : null;
          case 4 -> mayConnect ? pickRandom(members) : null;
          default -> null;
        };
    if (source != null && !source.equals(current.getSelf())) {
      return source;
    }
    Peer neighbor = pickRandom(neighbors);
    if (isUsable(neighbor)) {
      return neighbor;
    }
    if (holder != null
        && attempt % 2 == 1
        && isLinked(holder)
        && hasFewHolders(attempt, originId)) {
      return holder;
    }
    List<Peer> substitutes = members.stream().filter(this::canSubstitute).toList();
    if (!substitutes.isEmpty()) {
      return pickRandom(substitutes);
    }
    return mayConnect ? pickRandom(members) : neighbor;
  }

  /** Records a request that {@code source} answers if it is running, even without the data. */
  public void expectAnswer(Peer source) {
    if (findUnansweredNanos(source) == null) {
      firstUnansweredNanos.put(source, clock.getNanos());
    }
  }

  /** Other frames from {@code source} do not count, because it may be unable to receive. */
  public void recordAnswer(Peer source) {
    firstUnansweredNanos.remove(source);
  }

  /**
   * Tells whether few members are likely to have the data: a whole cycle of attempts has failed, or
   * its origin is demoted and may use outdated routes.
   */
  private boolean hasFewHolders(int attempt, long originId) {
    Roster current = requireNonNull(roster);
    Peer origin = current.findMember(originId);
    return attempt >= CYCLE_LENGTH || (origin != null && !current.isEligible(origin));
  }

  /** Ignores demotions, because the slot that reverts one may be waiting for the missing data. */
  private boolean isLinked(Peer member) {
    Roster current = requireNonNull(roster);
    return !member.equals(current.getSelf())
        && !isSilent(member)
        && (wasJustHeard(member) || current.getCoordinators().contains(member));
  }

  private boolean canSubstitute(Peer member) {
    return wasJustHeard(member) && isUsable(member);
  }

  private boolean wasJustHeard(Peer member) {
    return clock.getNanos() - transport.getLastHeardNanos(member) < RECENT_CONTACT_NANOS;
  }

  private boolean isSilent(Peer source) {
    Long requestNanos = findUnansweredNanos(source);
    return requestNanos != null && clock.getNanos() - requestNanos > ANSWER_TIMEOUT_NANOS;
  }

  private @Nullable Long findUnansweredNanos(Peer source) {
    long oldestNanos = clock.getNanos() - SILENCE_EXPIRY_NANOS;
    return firstUnansweredNanos.computeIfPresent(
        source, (_, requestNanos) -> requestNanos > oldestNanos ? requestNanos : null);
  }

  private boolean isUsable(Peer member) {
    Roster current = requireNonNull(roster);
    return current.isEligible(member) && !member.equals(current.getSelf()) && !isSilent(member);
  }

  private Peer pickRandom(List<Peer> candidates) {
    return candidates.get((int) randomness.nextLong(candidates.size()));
  }
}
