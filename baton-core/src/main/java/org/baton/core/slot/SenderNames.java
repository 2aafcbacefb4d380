package org.baton.core.slot;

import java.util.List;

/**
 * The contents of a {@link NameTable}.
 *
 * @param lastNumbers the last delivered number of each name, in the order of {@code owners}
 */
public record SenderNames(Owners owners, List<Long> lastNumbers) {
  public static final SenderNames NONE = new SenderNames(new Owners(0, List.of()), List.of());

  /** The part that messages do not change. {@code lastId} is the highest {@link NameOwner#id}. */
  public record Owners(long lastId, List<NameOwner> list) {}
}
