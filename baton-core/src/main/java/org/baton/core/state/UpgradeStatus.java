package org.baton.core.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.core.platform.Release;
import org.baton.core.text.PlainText;

/**
 * The {@link Features} of a group, for operators.
 *
 * @param level 0 if the member does not know a durable state yet
 */
public record UpgradeStatus(
    int level, List<ReleaseMembers> releases, List<Features.LevelChange> changes) {
  public static final UpgradeStatus UNKNOWN = new UpgradeStatus(0, List.of(), List.of());

  /** {@code members} has the name of each member and joiner. */
  public record ReleaseMembers(Release release, List<String> members) {}

  public static UpgradeStatus of(GroupState state) {
    Map<Long, String> names = new HashMap<>();
    state.membership().listMembers().forEach(member -> names.put(member.id(), member.name()));
    Features features = state.features();
    List<ReleaseMembers> releases = new ArrayList<>();
    for (Features.ReleaseMembers entry : features.releases()) {
      releases.add(
          new ReleaseMembers(
              entry.release(), entry.memberIds().stream().map(names::get).sorted().toList()));
    }
    releases.sort(Comparator.comparingInt(it -> it.release().maxLevel()));
    return new UpgradeStatus(features.level(), List.copyOf(releases), features.changes());
  }

  /** Returns the highest level that any member supports. */
  public int getHighestLevel() {
    return releases.stream().mapToInt(it -> it.release().maxLevel()).reduce(level, Math::max);
  }

  /** Names the members that do not support {@code targetLevel}. */
  public Optional<String> findConflict(int targetLevel) {
    return releases.stream()
        .filter(it -> !it.release().supportsLevel(targetLevel))
        .map(it -> it.release() + " on " + PlainText.abbreviateList(it.members()))
        .reduce((first, second) -> first + "; " + second)
        .map(it -> "level " + targetLevel + " is not supported by " + it);
  }
}
