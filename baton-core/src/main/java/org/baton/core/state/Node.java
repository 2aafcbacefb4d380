package org.baton.core.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.spi.Roster;
import org.baton.spi.codec.Since;

/**
 * The members that share one host's memory, and take part in the protocol as one.
 *
 * @param id the id of the member that created the node, which may have departed
 * @param delegate the member that ran the node in {@code term}, or any member once that one departs
 * @param voting the node has had a voter. It then keeps its lane, even if only learners are left
 * @param position see {@link Roster#getPosition}
 * @param zone what its delegate has named, or empty
 */
public record Node(
    long id,
    Peer delegate,
    long term,
    boolean voting,
    List<Long> voterIds,
    List<Long> learnerIds,
    int position,
    @Since(2) String zone) {
  public static final long FIRST_TERM = 1;

  static Node create(Peer learner) {
    return new Node(
        learner.id(),
        learner,
        FIRST_TERM,
        false,
        List.of(),
        List.of(learner.id()),
        OverlayPositions.UNASSIGNED,
        "");
  }

  /** Returns the node as a member of a {@link Roster}. */
  public Peer toPeer() {
    return createPeer(id, delegate);
  }

  public static Peer createPeer(long nodeId, Peer delegate) {
    return new Peer(
        nodeId, delegate.name(), delegate.host(), delegate.address(), delegate.sharedMemoryId());
  }

  /** Returns the ids of the voters, then those of the learners. */
  public List<Long> listMemberIds() {
    return Stream.concat(voterIds.stream(), learnerIds.stream()).toList();
  }

  /**
   * Returns the other members in the order in which they succeed {@code delegateId}. The first is
   * the standby. The order is cyclic, so a member that has just been deposed comes last.
   */
  public List<Long> listSuccessorIds(long delegateId) {
    List<Long> ids = new ArrayList<>(listMemberIds());
    Collections.rotate(ids, -ids.indexOf(contains(delegateId) ? delegateId : delegate.id()));
    return exclude(ids, delegateId);
  }

  public boolean isDelegateOrStandby(long memberId) {
    return delegate.id() == memberId || listSuccessorIds(delegate.id()).indexOf(memberId) == 0;
  }

  public boolean contains(long memberId) {
    return voterIds.contains(memberId) || learnerIds.contains(memberId);
  }

  Node addLearner(long memberId) {
    return new Node(
        id, delegate, term, voting, voterIds, append(learnerIds, memberId), position, zone);
  }

  Node promoteLearner(long memberId) {
    return new Node(
        id,
        delegate,
        term,
        true,
        append(voterIds, memberId),
        exclude(learnerIds, memberId),
        position,
        zone);
  }

  Node removeMember(long memberId) {
    return new Node(
        id,
        delegate,
        term,
        voting,
        exclude(voterIds, memberId),
        exclude(learnerIds, memberId),
        position,
        zone);
  }

  Node withPosition(int newPosition) {
    return new Node(id, delegate, term, voting, voterIds, learnerIds, newPosition, zone);
  }

  Node withZone(String newZone) {
    return new Node(id, delegate, term, voting, voterIds, learnerIds, position, newZone);
  }

  Node withDelegate(Peer newDelegate, long newTerm) {
    return new Node(id, newDelegate, newTerm, voting, voterIds, learnerIds, position, zone);
  }

  private static List<Long> append(List<Long> ids, long addedId) {
    return Stream.concat(ids.stream(), Stream.of(addedId)).toList();
  }

  private static List<Long> exclude(List<Long> ids, long excludedId) {
    return ids.stream().filter(it -> it != excludedId).toList();
  }
}
