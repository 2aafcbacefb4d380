package org.baton.spi;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.jspecify.annotations.Nullable;

/**
 * The static membership of one module instance. Apart from {@link #getSelf}, it is equal on all
 * members, so they can derive one overlay from it without communicating.
 *
 * <p>An instance is replaced when the members change. Multicast and order instances are told of new
 * roles, and a failure detector must not depend on them.
 *
 * <p>Each member of a roster is a <b>node</b>: the members of the group that share one host's
 * memory, and run one instance of each module between them. Its id is that of the member that
 * created it, and its name that of a current or former delegate, so the two may not match.
 */
public final class Roster {
  private static final int MAX_FULLY_CONNECTED_COUNT = 64;

  private final Peer self;
  private final List<Peer> members;
  private final int voterCount;
  private final List<Integer> voterWeights;
  private final int totalWeight;
  private final int level;
  private final Roles roles;
  private final List<Peer> archiveMembers;
  private final Map<Long, Integer> ranks;
  private final int[] positionsByRank;
  private final @Nullable Peer[] membersByPosition;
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
    this.level = 1;
    this.members = Stream.concat(voters.stream(), learners.stream()).toList();
    this.voterCount = voters.size();
    this.roles = roles;
    this.ranks = HashMap.newHashMap(members.size());
    for (int rank = 0; rank < members.size(); rank++) {
      ranks.put(members.get(rank).id(), rank);
    }
    this.positionsByRank = IntStream.range(0, members.size()).toArray();
    this.membersByPosition = members.toArray(Peer[]::new);
    markEligibleRanks();
  }

  private Roster(
      Roster source,
      Roles roles,
      List<Peer> archiveMembers,
      @Nullable Peer[] membersByPosition,
      int level) {
    this.level = level;
    this.self = source.self;
    this.members = source.members;
    this.voterCount = source.voterCount;
    this.voterWeights = source.voterWeights;
    this.totalWeight = source.totalWeight;
    this.ranks = source.ranks;
    this.roles = roles;
    this.archiveMembers = archiveMembers;
    this.membersByPosition = membersByPosition;
    this.positionsByRank = new int[members.size()];
    for (int position = 0; position < membersByPosition.length; position++) {
      Peer member = membersByPosition[position];
      if (member != null) {
        positionsByRank[getRank(member.id())] = position;
      }
    }
    markEligibleRanks();
  }

  private void markEligibleRanks() {
    eligibleRanks.set(0, voterCount);
    roles.demoted().forEach(demoted -> eligibleRanks.clear(getRank(demoted.id())));
  }

  /** Returns the same members with other roles. */
  public Roster withRoles(Roles newRoles, List<Peer> newArchiveMembers) {
    return new Roster(this, newRoles, newArchiveMembers, membersByPosition, level);
  }

  /** {@code memberIds} has each member's id at its {@link #getPosition}, and 0 at vacant ones. */
  public Roster withPositions(List<Long> memberIds) {
    return new Roster(
        this,
        roles,
        archiveMembers,
        memberIds.stream().map(this::findMember).toArray(Peer[]::new),
        level);
  }

  public Roster withLevel(int newLevel) {
    return new Roster(this, roles, archiveMembers, membersByPosition, newLevel);
  }

  /**
   * Returns the group's feature level, which every member supports. It is fixed for an instance.
   */
  public int getLevel() {
    return level;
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

  /**
   * Returns a member's position in overlays. Unlike a rank, it does not change when another member
   * of a large group leaves: that one's position stays vacant for a joiner. Members move only if
   * the group is {@link #isFullyConnected}, or to keep eight of nine positions occupied.
   */
  public int getPosition(Peer member) {
    return positionsByRank[getRank(member.id())];
  }

  /** Returns the number of positions, including the vacant ones. */
  public int getPositionCount() {
    return membersByPosition.length;
  }

  /** Returns the member at {@code position}, or null if that is vacant or beyond the last. */
  public @Nullable Peer findMemberAt(int position) {
    return position < membersByPosition.length ? membersByPosition[position] : null;
  }

  /** Splits the members into rows of {@code width} consecutive positions. A row may be empty. */
  public List<List<Peer>> splitIntoRows(int width) {
    return Arrays.stream(membersByPosition)
        .map(Optional::ofNullable)
        .gather(Gatherers.windowFixed(width))
        .map(row -> row.stream().flatMap(Optional::stream).toList())
        .toList();
  }

  /** Tells whether the group is so small that the stack keeps all pairs of members connected. */
  public boolean isFullyConnected() {
    return isFullyConnected(members.size());
  }

  public static boolean isFullyConnected(int memberCount) {
    return memberCount <= MAX_FULLY_CONNECTED_COUNT;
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

  /** Returns the leader and up to two standbys. */
  public List<Peer> getCoordinators() {
    return roles.coordinators();
  }

  /** Returns the voters that are not eligible. */
  public List<Peer> getDemotedMembers() {
    return roles.demoted();
  }

  /** Returns the members that write every block to disk, and so have less time to relay. */
  public List<Peer> getArchiveMembers() {
    return archiveMembers;
  }
}
