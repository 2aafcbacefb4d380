package org.baton.core.member.diagnostics;

import java.util.List;
import java.util.Optional;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRequest;
import org.baton.core.node.health.GroupLatency;
import org.baton.core.node.health.MemberHealth;
import org.baton.core.node.health.Suspicion;
import org.baton.core.stack.ModuleBindings;
import org.baton.spi.codec.Since;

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

  /** {@code changedNames} has the components instead of a module that keeps running. */
  public record Swap(
      String id,
      List<ModuleSpec> modules,
      SwapPhase phase,
      @Since(3) SwapRequest.Mode mode,
      @Since(3) List<String> changedNames) {
    static Swap of(
        String id,
        List<ModuleSpec> modules,
        SwapPhase phase,
        SwapRequest.Mode mode,
        List<ModuleSpec> installed) {
      List<String> names =
          modules.stream().flatMap(it -> listChangedNames(it, installed).stream()).toList();
      return new Swap(id, modules, phase, mode, names);
    }

    private static List<String> listChangedNames(ModuleSpec module, List<ModuleSpec> installed) {
      List<String> componentNames =
          installed.stream()
              .filter(
                  it ->
                      it.kind() == module.kind()
                          && it.name().equals(module.name())
                          && it.parameters().equals(module.parameters())
                          && it.artifactHash().equals(module.artifactHash()))
              .flatMap(
                  previous ->
                      module.components().stream()
                          .filter(it -> !previous.components().contains(it)))
              .map(ModuleSpec.Component::name)
              .toList();
      return componentNames.isEmpty() ? List.of(module.name()) : componentNames;
    }
  }

  public Optional<MemberHealth> findHealth(Peer member) {
    return members.stream()
        .filter(summary -> summary.member().equals(member))
        .findAny()
        .flatMap(MemberSummary::health);
  }
}
