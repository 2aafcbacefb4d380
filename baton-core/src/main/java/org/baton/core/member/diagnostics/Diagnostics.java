package org.baton.core.member.diagnostics;

import java.util.List;
import java.util.Optional;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.node.health.GroupLatency;
import org.baton.core.node.health.MemberHealth;
import org.baton.core.node.health.Suspicion;
import org.baton.core.stack.ModuleBindings;

/**
 * What a member can tell an operator beyond its {@link org.baton.api.MemberStatus}.
 *
 * @param observer the coordinator that supplied health and suspicions; empty if none answered
 * @param members the voters, then the learners
 * @param swap the swap in progress, or one that has just completed
 * @param events what this member has recently logged about the group, oldest first
 * @param jarModules the modules from jars that run, or that a rollback would install
 */
public record Diagnostics(
    Optional<Peer> observer,
    List<MemberSummary> members,
    List<Suspicion> suspicions,
    Optional<Swap> swap,
    List<ModuleBindings> modules,
    List<GroupEvent> events,
    Optional<Stall> stall,
    List<ModuleSpec> jarModules,
    GroupLatency latency) {
  /** Whose health is fetched from a coordinator. Only {@code GROUP} lists the other members. */
  public enum Coverage {
    NONE,
    SELF,
    GROUP
  }

  public enum Role {
    LEADER,
    STANDBY,
    VOTER,
    DEMOTED,
    LEARNER
  }

  public enum SwapPhase {
    LOADING,
    TRIAL,
    ACTIVATION
  }

  /** {@code passedSwapPhase} refers to {@link Diagnostics#swap}, and is false without one. */
  public record MemberSummary(
      Peer member, Role role, Optional<MemberHealth> health, boolean passedSwapPhase) {}

  public record Swap(String id, List<ModuleSpec> modules, SwapPhase phase) {}

  public Optional<MemberHealth> findHealth(Peer member) {
    return members.stream()
        .filter(summary -> summary.member().equals(member))
        .findAny()
        .flatMap(MemberSummary::health);
  }
}
