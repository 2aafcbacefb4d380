package org.baton.core.state;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.baton.api.Departure;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.platform.GroupTag;
import org.baton.core.platform.Release;
import org.baton.spi.Roster;

/**
 * What every member derives, identically, from the commands in the log.
 *
 * @param durability empty in a memory-only group
 */
public record GroupState(
    Membership membership,
    Deployment deployment,
    Optional<Durability> durability,
    ShutdownPhase shutdown,
    Features features,
    GroupSettings settings) {
  private static final int REPEATED_SETTING_LEVEL = 3;

  public GroupState(Membership membership, Deployment deployment, Optional<Durability> durability) {
    this(
        membership,
        deployment,
        durability,
        ShutdownPhase.NONE,
        Features.UNRECORDED,
        GroupSettings.NONE);
  }

  /** Returns the first state of a memory-only group. */
  public static GroupState found(Peer founder, List<ModuleSpec> modules) {
    return found(founder, Release.CURRENT, modules);
  }

  /** The group starts at the highest level of {@code release}. */
  public static GroupState found(Peer founder, Release release, List<ModuleSpec> modules) {
    return new GroupState(
        Membership.found(founder, 1, List.of()),
        Deployment.found(modules),
        Optional.empty(),
        ShutdownPhase.NONE,
        Features.found(founder, release),
        GroupSettings.NONE);
  }

  /**
   * Returns the first state of a generation, with the modules, level and settings of this state.
   */
  public GroupState startGeneration(
      Peer founder, Release release, List<Departure> departures, Durability provisional) {
    Membership first = Membership.found(founder, provisional.record().epoch(), departures);
    return new GroupState(
        first,
        deployment,
        Optional.of(provisional),
        ShutdownPhase.NONE,
        features.startGeneration(founder, release),
        settings);
  }

  public GroupState withMembers(Membership newMembership, Optional<Durability> newDurability) {
    return new GroupState(newMembership, deployment, newDurability, shutdown, features, settings);
  }

  /** Returns the roster of nodes, as {@code ownNode} sees it. */
  public Roster createRoster(Peer ownNode) {
    List<Node> voting = membership.nodes().stream().filter(Node::voting).toList();
    return new Roster(
            ownNode,
            voting.stream().map(Node::toPeer).toList(),
            membership.nodes().stream().skip(voting.size()).map(Node::toPeer).toList(),
            membership.getNodeRoles(),
            membership.listNodesOf(getArchiveMembers()),
            voting.stream().map(node -> node.voterIds().size()).toList())
        .withPositions(OverlayPositions.listIdsByPosition(membership.nodes()))
        .withLevel(getLevel());
  }

  /** Returns the roster of single members. */
  public Roster createMemberRoster(Peer self) {

    return new Roster(
            self,
            membership.voters(),
            membership.learners(),
            membership.roles(),
            getArchiveMembers())
        .withLevel(getLevel());
  }

  List<Peer> getArchiveMembers() {
    return durability.map(Durability::getArchiveMembers).orElse(List.of());
  }

  /**
   * Returns the id of the founder. A memory-only group has no id below level 3, and takes that of a
   * voter when it reaches that level.
   */
  public long getGroupId() {
    return durability.map(it -> it.record().groupId()).orElse(features.groupId());
  }

  public GroupTag createGroupTag() {
    return new GroupTag(
        getGroupId(), durability.map(it -> it.identifyGeneration().founderId()).orElse(0L));
  }

  public long getEpoch() {
    return membership.epoch();
  }

  public int getLevel() {
    return features.level();
  }

  /** Explains why a {@link Command.RaiseLevel} to a higher {@code level} would have no effect. */
  public Optional<String> findLevelRefusal(int level) {
    return findRefusal().or(() -> UpgradeStatus.of(this).findConflict(level));
  }

  /**
   * Tells whether a {@link Command.ChangeSetting} would be skipped, because its value is in force.
   * From level 3 it is recorded, which voids every delayed command for the same revision.
   */
  public boolean ignoresSetting(Setting setting) {
    return getLevel() < REPEATED_SETTING_LEVEL && setting.isInForce(this);
  }

  /** Explains why a member does not submit a {@link Command.ChangeSetting}. */
  public Optional<String> findSettingRefusal(Setting setting) {
    return findSettingConflict(setting)
        .or(() -> setting.findRisk(this).filter(_ -> !setting.isInForce(this)));
  }

  /** Explains why a {@link Command.ChangeSetting} would have no effect. */
  Optional<String> findSettingConflict(Setting setting) {
    return findRefusal().or(() -> setting.findConflict(this).filter(_ -> !setting.isInForce(this)));
  }

  private Optional<String> findRefusal() {
    if (isProvisional()) {
      return Optional.of("the group has no view yet");
    }
    if (shutdown != ShutdownPhase.NONE || durability.filter(Durability::isSealed).isPresent()) {
      return Optional.of("the group is shutting down");
    }
    return Optional.empty();
  }

  public boolean isArchiving(long memberId) {
    return durability.filter(it -> it.collectArchivingIds().contains(memberId)).isPresent();
  }

  /** A record lists these members for longer than other departed ones. */
  public MemberSample sampleArchivingMembers() {
    Set<Long> archivingIds = durability.orElseThrow().collectArchivingIds();
    return MemberSample.of(
        membership.listMembers().stream().filter(it -> archivingIds.contains(it.id())).toList());
  }

  /** See {@link ViewRecord#lacksSecondCopy}. */
  public boolean lacksSecondCopy() {
    return durability.isPresent() && durability.get().record().lacksSecondCopy();
  }

  /**
   * Tells whether the group takes no sends until its first view, or until a second member joins.
   */
  public boolean awaitsVoters() {
    return isProvisional() || lacksSecondCopy();
  }

  /** Tells whether a {@link Command.Tick} would reach the applications. */
  public boolean deliversTicks() {
    return getLevel() >= 2 && !lacksSecondCopy() && findRefusal().isEmpty();
  }

  /** See {@link Durability}. */
  public boolean isProvisional() {
    return durability.isPresent() && !durability.get().established();
  }
}
