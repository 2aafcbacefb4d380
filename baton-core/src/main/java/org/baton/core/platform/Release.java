package org.baton.core.platform;

import java.util.Optional;
import org.baton.api.Baton;

/**
 * A build of Baton, and the feature levels at which it can be a member. See docs/upgrading.md.
 *
 * @param version such as {@code 0.4.0}
 */
public record Release(String version, int minLevel, int maxLevel) {
  /** The level of all data that names none. */
  public static final int FIRST_LEVEL = 1;

  public static final Release CURRENT = new Release(Baton.getVersion(), FIRST_LEVEL, 3);

  public boolean supportsLevel(int level) {
    return minLevel <= level && level <= maxLevel;
  }

  /** Tells an operator why a group at {@code level} refuses this release. */
  public Optional<String> findConflict(int level) {
    if (supportsLevel(level)) {
      return Optional.empty();
    }
    return Optional.of(
        "the group is at feature level %d, which %s does not support; %s"
            .formatted(
                level,
                this,
                level > maxLevel
                    ? "start a later release"
                    : "first upgrade the group to an earlier release, and run 'baton upgrade finalize'"));
  }

  public String formatLevels() {
    return minLevel == maxLevel ? "" + minLevel : minLevel + " to " + maxLevel;
  }

  @Override
  public String toString() {
    return "Baton %s (%s %s)"
        .formatted(version, minLevel == maxLevel ? "level" : "levels", formatLevels());
  }
}
