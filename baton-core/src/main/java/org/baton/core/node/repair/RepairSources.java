package org.baton.core.node.repair;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node to ask for missing data. A few fixed neighbors come first, which bounds the
 * number of links. They are in other rows and columns, so they rarely depend on the same relay.
 *
 * <p>Any other source may need a new connection. When the whole group is late, hundreds of nodes
 * opening those would keep it late, so only a few do, and the others learn from their neighbors.
 */
public final class RepairSources {
  /** The positions of two neighbors differ in the bits of one mask. */
  private static final List<Integer> NEIGHBOR_MASKS =
      List.of(0b010001, 0b100010, 0b110111, 0b011100);

  /** About this many nodes ask beyond their links in one attempt. */
  private static final int UNLINKED_REQUESTER_COUNT = 32;

  /** After this many attempts, every kind of source has been asked. */
  static final int CYCLE_LENGTH = 5;

  private final Clock clock;
  private final Randomness randomness;
  private final Transport transport;
  private @Nullable Roster roster;
  private List<Peer> neighbors = List.of();

  RepairSources(ModuleContext context) {
    this.clock = context.require(Clock.SERVICE);
    this.randomness = context.require(Randomness.SERVICE);
    this.transport = context.require(Transport.SERVICE);
  }

  void updateRoster(Roster newRoster) {
    roster = newRoster;
    neighbors = listNeighbors(newRoster);
  }

  /** Returns the nodes that this one asks first, each of which also asks this one first. */
  public static List<Peer> listNeighbors(Roster roster) {
    int ownPosition = roster.getPosition(roster.getSelf());
    int positionCount = roster.getPositionCount();
    return IntStream.range(0, positionCount)
        .filter(position -> position != ownPosition)
        .filter(
            position ->
                selectsNeighbor(ownPosition, position, positionCount)
                    || selectsNeighbor(position, ownPosition, positionCount))
        .mapToObj(roster::findMemberAt)
        .filter(Objects::nonNull)
        .toList();
  }

  private static boolean selectsNeighbor(int source, int target, int positionCount) {
    for (int mask : NEIGHBOR_MASKS) {
      int selected = source ^ mask;
      while (selected >= positionCount) {
        selected -= Integer.highestOneBit(selected);
      }
      if (selected == target) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the source for an attempt, counted from 0, or null if this node is alone. It adds the
   * source to {@code askedSources}, and picks no node twice while it has an alternative.
   *
   * @param holderId a node that is known to have had the data
   * @param originId the node that created the data
   */
  @Nullable Peer selectSource(
      int attemptIndex, long holderId, long originId, Set<Peer> askedSources) {
    Roster current = requireNonNull(roster);
    List<Peer> members = current.getMembers();
    boolean mayConnect = randomness.nextLong(members.size()) < UNLINKED_REQUESTER_COUNT;
    Peer source =
        switch (attemptIndex % CYCLE_LENGTH) {
          case 1 -> current.findMember(holderId);
          case 3 -> current.findMember(originId);
          case 4 -> pickRandom(members);
          default -> null;
        };
    if (source == null
        || source.equals(current.getSelf())
        || askedSources.contains(source)
        || !(mayConnect || wasJustHeard(source))) {
      source = selectLinkedSource(current, askedSources);
    }
    if (source == null) {
      askedSources.clear();
      source = pickRandom(neighbors);
    }
    if (source != null) {
      askedSources.add(source);
    }
    return source;
  }

  /** A node that was just heard is running, and has a connection already. */
  private @Nullable Peer selectLinkedSource(Roster current, Set<Peer> askedSources) {
    Predicate<Peer> isCandidate =
        peer ->
            current.isEligible(peer)
                && !peer.equals(current.getSelf())
                && !askedSources.contains(peer);
    Peer neighbor = pickRandom(neighbors.stream().filter(isCandidate).toList());
    return neighbor != null
        ? neighbor
        : pickRandom(
            current.getVoters().stream().filter(isCandidate.and(this::wasJustHeard)).toList());
  }

  private boolean wasJustHeard(Peer peer) {
    return clock.getNanos() - transport.getLastHeardNanos(peer)
        < TimingConfig.DEFAULT.getGracePeriodNanos();
  }

  private @Nullable Peer pickRandom(List<Peer> candidates) {
    return candidates.isEmpty()
        ? null
        : candidates.get((int) randomness.nextLong(candidates.size()));
  }
}
