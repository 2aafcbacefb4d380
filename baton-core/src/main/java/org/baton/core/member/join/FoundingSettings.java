package org.baton.core.member.join;

import java.util.List;
import java.util.Optional;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.core.state.GroupState;

/**
 * The settings that a founder applies, as far as they differ from the defaults. Any other member
 * enters a group only if that has them too.
 */
public record FoundingSettings(int archiveMembers, List<ModuleSpec> modules) {
  /** Another name of the default multicast module, which stored groups have. */
  private static final ModuleSpec DEFAULT_ALIAS =
      ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "host-shared");

  public static FoundingSettings readFrom(MemberConfig config) {
    return new FoundingSettings(
        config.archiveMembers(),
        config.modules().stream()
            .filter(it -> !MemberConfig.DEFAULT_MODULES.contains(it) && !it.equals(DEFAULT_ALIAS))
            .toList());
  }

  /** Returns the number of archive members, if it is not the default. */
  public Optional<Integer> findArchiveSize() {
    return Optional.of(archiveMembers).filter(it -> it != MemberConfig.AUTOMATIC_ARCHIVE_MEMBERS);
  }

  /**
   * Describes a setting that {@code state} lacks. After a swap, initial modules have no meaning,
   * and after an operator has set the archive's size, neither has the initial one.
   */
  public Optional<String> findConflict(GroupState state) {
    int archiveSize = state.durability().map(it -> it.archiveSize()).orElse(archiveMembers);
    if (findArchiveSize().orElse(archiveSize) != archiveSize
        && !state.settings().hasChangedArchiveSize()) {
      return Optional.of(
          "archiveMembers (--archive-members) is %d, but the group has %s; remove the setting, which only a founding or a forced restart applies"
              .formatted(
                  archiveMembers,
                  archiveSize == MemberConfig.AUTOMATIC_ARCHIVE_MEMBERS
                      ? "the default"
                      : archiveSize));
    }
    return modules.stream()
        .filter(_ -> state.deployment().history().entries().isEmpty())
        .filter(it -> !state.deployment().getInstallation(it.kind()).spec().equals(it))
        .findFirst()
        .map(
            "module (--module) is %s, but the group was founded with another; remove the setting, and swap the module"
                ::formatted);
  }
}
