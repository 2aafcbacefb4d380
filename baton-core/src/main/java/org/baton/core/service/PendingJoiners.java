package org.baton.core.service;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.state.Joiner;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.service.Clock;

/** The joiners that have lately applied to the leader. */
public final class PendingJoiners {
  private static final long APPLICATION_EXPIRY_NANOS = TimingConfig.DEFAULT.toleratedPauseNanos();
  private static final int MAX_ADMISSIONS_PER_VIEW = 256;

  /** A release without this level keeps a node that it has created. */
  private static final int MIN_ABANDONING_LEVEL = 3;

  private record Entry(Joiner joiner, List<Long> unusableNodeIds, long appliedNanos) {}

  private final Clock clock;
  private final Map<Peer, Entry> entries = new LinkedHashMap<>();

  public PendingJoiners(Clock clock) {
    this.clock = clock;
  }

  public void add(Joiner joiner, List<Long> unusableNodeIds) {
    if (entries.size() >= Membership.MAX_MEMBERS) {
      removeExpired();
    }
    if (entries.size() < Membership.MAX_MEMBERS) {
      entries.put(joiner.member(), new Entry(joiner, unusableNodeIds, clock.getNanos()));
    }
  }

  /**
   * Returns the joiners that the next view should admit. A view applies only to the epoch of {@code
   * membership}, so no delay or change of the leader gives a host a second node.
   */
  public List<Joiner> listAdmissible(Membership membership) {
    removeExpired();
    List<Joiner> admissible = new ArrayList<>();
    for (Entry entry : entries.values()) {
      if (admissible.size() < MAX_ADMISSIONS_PER_VIEW
          && isAdmissible(entry, membership)
          && !isRedundantCreator(entry, membership, admissible)) {
        admissible.add(entry.joiner());
      }
    }
    return admissible;
  }

  /** Returns the newest node of {@code membership} that {@code joiner} can attach to. */
  public static Optional<Node> findUsableNode(
      Peer joiner, List<Long> unusableNodeIds, Membership membership) {
    return membership.nodes().reversed().stream()
        .filter(
            node -> sharesMemory(joiner, node.delegate()) && !unusableNodeIds.contains(node.id()))
        .findFirst();
  }

  public static boolean sharesMemory(Peer first, Peer second) {
    return first.sharedMemoryId() != 0
        && first.sharedMemoryId() == second.sharedMemoryId()
        && first.host().equals(second.host());
  }

  /** Tells whether {@code joiner} has created a node, and would give it up for another one. */
  public static boolean canAbandonNode(Joiner joiner) {
    return joiner.createsNode() && joiner.release().maxLevel() >= MIN_ABANDONING_LEVEL;
  }

  /** A learner applies again if its node fails before it has entered. */
  private static boolean isAdmissible(Entry entry, Membership membership) {
    Joiner joiner = entry.joiner();
    Peer member = joiner.member();
    return (joiner.createsNode() != membership.findNode(joiner.nodeId()).isPresent())
        && membership
            .findNodeOf(member.id())
            .map(node -> entry.unusableNodeIds().contains(node.id()))
            .orElse(true)
        && !membership.voters().contains(member)
        && membership.findDeparture(member.id()).isEmpty();
  }

  private static boolean isRedundantCreator(
      Entry entry, Membership membership, List<Joiner> admitted) {
    Peer member = entry.joiner().member();
    return canAbandonNode(entry.joiner())
        && (findUsableNode(member, entry.unusableNodeIds(), membership).isPresent()
            || admitted.stream()
                .anyMatch(it -> it.createsNode() && sharesMemory(member, it.member())));
  }

  /** Returns the joiners in the order of their first applications. */
  public Stream<Joiner> streamJoiners() {
    removeExpired();
    return entries.values().stream().map(Entry::joiner);
  }

  /** Tells whether {@code member} had applied. */
  public boolean remove(Peer member) {
    return entries.remove(member) != null;
  }

  private void removeExpired() {
    entries
        .values()
        .removeIf(entry -> clock.getNanos() - entry.appliedNanos() > APPLICATION_EXPIRY_NANOS);
  }
}
