package org.baton.api;

import java.util.List;
import java.util.Optional;

/**
 * The settings of one subscriber.
 *
 * @param name the label of its metrics: 1 to 64 letters, digits or any of {@code _ . @ -}
 * @param seeds addresses of any members, as {@code host:port}
 * @param credentials those of a subscriber, a member or an operator; empty if the group's security
 *     is disabled
 */
public record SubscriberConfig(
    String group, String name, List<String> seeds, Optional<Credentials> credentials) {
  public SubscriberConfig {
    seeds = List.copyOf(seeds);
    if (group.isBlank()) {
      throw new IllegalArgumentException("group is blank");
    }
    checkName(name);
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("seeds is empty; a subscriber needs at least one");
    }
    seeds.forEach(seed -> MemberConfig.requireAddress("seed", seed));
  }

  public SubscriberConfig(String group, String name, List<String> seeds, Credentials credentials) {
    this(group, name, seeds, Optional.of(credentials));
  }

  /** Throws {@link IllegalArgumentException} unless {@code name} can name a subscriber. */
  public static void checkName(String name) {
    if (!name.matches("[\\w.@-]{1,64}")) {
      throw new IllegalArgumentException(
          "subscriber name '" + name + "' must be 1 to 64 letters, digits or any of _ . @ -");
    }
  }
}
