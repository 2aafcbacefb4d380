package org.baton.core.state;

import java.util.List;
import java.util.Optional;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;

/** A value that an operator sets for the running group. */
public sealed interface Setting {
  boolean isInForce(GroupState state);

  /** Explains why a group in {@code state} cannot have this value. */
  Optional<String> findConflict(GroupState state);

  /**
   * Explains why a member does not submit this value. Unlike {@link #findConflict}, it is no part
   * of the replicated transition, so releases may differ.
   */
  default Optional<String> findRisk(GroupState state) {
    return Optional.empty();
  }

  /** Returns the operator's command. */
  String describe();

  /** See {@link MemberConfig#archiveMembers}. */
  record ArchiveSize(int memberCount) implements Setting {
    @Override
    public boolean isInForce(GroupState state) {
      return memberCount > 0
          && state.durability().filter(it -> it.archiveSize() == memberCount).isPresent();
    }

    @Override
    public Optional<String> findConflict(GroupState state) {
      if (state.durability().isEmpty()) {
        return Optional.of("a memory-only group has no archive");
      }
      // The value 1 is also in the view records, where it changes the rules of a restart.
      return memberCount < 2 || state.durability().get().archiveSize() == 1
          ? Optional.of(
              "archive-members must be at least 2, before and after the change; only a founding or a forced restart changes it to or from 1")
          : Optional.empty();
    }

    @Override
    public String describe() {
      return "config set archive-members " + memberCount;
    }
  }

  /** The members of a drained host deliver, send and vote, but have no role and no archive. */
  record HostDrain(String host, boolean isDrained) implements Setting {
    @Override
    public boolean isInForce(GroupState state) {
      return state.settings().drainedHosts().contains(host) == isDrained;
    }

    @Override
    public Optional<String> findConflict(GroupState state) {
      if (!isDrained) {
        return Optional.empty();
      }
      List<Peer> voters = state.membership().voters();
      if (voters.stream().noneMatch(voter -> voter.host().equals(host))) {
        return Optional.of("no member of the view has the host '" + host + "'");
      }
      List<Peer> others = listOtherMembers(state);
      int requiredCount =
          Math.max(Quorums.getMajoritySize(voters.size()), getArchiveSize(state, others));
      return others.size() < requiredCount
          ? Optional.of(
              "the other undrained hosts have %d members, but a majority and the archive need %d"
                  .formatted(others.size(), requiredCount))
          : Optional.empty();
    }

    @Override
    public Optional<String> findRisk(GroupState state) {
      List<Peer> others = listOtherMembers(state);
      int size = getArchiveSize(state, others);
      return isDrained && !ArchiveHosts.canSpread(others, size)
          ? Optional.of(
              "one of the other undrained hosts would have a majority of the %d archives"
                  .formatted(size))
          : Optional.empty();
    }

    @Override
    public String describe() {
      return (isDrained ? "drain " : "undrain ") + host;
    }

    private List<Peer> listOtherMembers(GroupState state) {
      return state.membership().voters().stream()
          .filter(
              it -> !it.host().equals(host) && !state.settings().drainedHosts().contains(it.host()))
          .toList();
    }

    private static int getArchiveSize(GroupState state, List<Peer> members) {
      Zones zones = new Zones(state.membership());
      return state.durability().map(it -> it.getArchiveSize(members, zones)).orElse(0);
    }
  }
}
