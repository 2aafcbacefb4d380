package org.baton.spi;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.jspecify.annotations.Nullable;

/**
 * The static membership of one module instance. Apart from {@link #getSelf}, it is equal on all
 * members, so they can derive one overlay from it without communicating.
 *
 * <p>A multicast instance is replaced when the members or their roles change. The others are
 * replaced only when the members change: an order instance is told of new roles, and a failure
 * detector must not depend on them.
 *
 * <p>Each member of a roster is a <b>node</b>: the members of the group that share one host's
 * memory, and run one instance of each module between them.
 */
public final class Roster {
  private final Peer self;
  private final List<Peer> members;
  private final int voterCount;
  private final List<Integer> voterWeights;
  private final int totalWeight;
  private final Roles roles;
  private final List<Peer> archiveMembers;
  private final Map<Long, Integer> ranks = new HashMap<>();
  private final BitSet eligibleRanks = new BitSet();

  public Roster(Peer self, List<Peer> voters, List<Peer> learners, Roles roles) {
    this(self, voters, learners, roles, List.of());
  }

  public Roster(
      Peer self, List<Peer> voters, List<Peer> learners, Roles roles, List<Peer> archiveMembers) {
    this(self, voters, learners, roles, archiveMembers, Collections.nCopies(voters.size(), 1));
  }

  /** {@code voterWeights} has the {@link #getWeight} of each voter. */
  public Roster(
      Peer self,
      List<Peer> voters,
      List<Peer> learners,
      Roles roles,
      List<Peer> archiveMembers,
      List<Integer> voterWeights) {
    this.voterWeights = List.copyOf(voterWeights);
    this.totalWeight = voterWeights.stream().mapToInt(Integer::intValue).sum();
    this.archiveMembers = archiveMembers;
    this.self = self;
    this.members = Stream.concat(voters.stream(), learners.stream()).toList();
    this.voterCount = voters.size();
    this.roles = roles;
    for (int rank = 0; rank < members.size(); rank++) {
      ranks.put(members.get(rank).id(), rank);
    }
    eligibleRanks.set(0, voterCount);
    roles.demoted().forEach(demoted -> eligibleRanks.clear(getRank(demoted.id())));
  }

  public Peer getSelf() {
    return self;
  }

  /**
   * Returns the voters, then the learners. A member's index in this list is its rank. When a voter
   * leaves, the last voter takes its rank, and the other voters keep theirs.
   */
  public List<Peer> getMembers() {
    return members;
  }

  /** Returns the members that send and vote. The others are joining, and only receive. */
  public List<Peer> getVoters() {
    return members.subList(0, voterCount);
  }

  /** Returns the rank of the member with this id, or -1 if there is none. */
  public int getRank(long memberId) {
    return ranks.getOrDefault(memberId, -1);
  }

  /** Returns the member with this id, or null if there is none. */
  public @Nullable Peer findMember(long memberId) {
    int rank = getRank(memberId);
    return rank < 0 ? null : members.get(rank);
  }

  public boolean isVoter(long memberId) {
    int rank = getRank(memberId);
    return rank >= 0 && rank < voterCount;
  }

  /** Tells whether a member should write, relay or propose: it is a voter, and not demoted. */
  public boolean isEligible(Peer member) {
    int rank = getRank(member.id());
    return rank >= 0 && eligibleRanks.get(rank);
  }

  /** Returns the number of voters that form a strict majority, whatever their weights. */
  public int getMajority() {
    return voterCount / 2 + 1;
  }

  /** Returns how many members of the application's view {@code node} has, which may be none. */
  public int getWeight(Peer node) {
    int rank = getRank(node.id());
    return rank >= 0 && rank < voterCount ? voterWeights.get(rank) : 0;
  }

  /** Returns the size of the application's view. */
  public int getTotalWeight() {
    return totalWeight;
  }

  /** Tells whether the voters that meet {@code condition} have more than half of the weight. */
  public boolean isMajority(Predicate<Peer> condition) {
    return 2 * getVoters().stream().filter(condition).mapToInt(this::getWeight).sum() > totalWeight;
  }

  /** Returns the first coordinator, which is always eligible. */
  public Peer getLeader() {
    return roles.leader();
  }

  /** Returns up to three eligible members, leader first, that have warm links to every member. */
  public List<Peer> getCoordinators() {
    return roles.coordinators();
  }

  /** Returns the members that write every block to disk, and so have less time to relay. */
  public List<Peer> getArchiveMembers() {
    return archiveMembers;
  }
}
