package org.baton.core.state;

import java.util.ArrayList;
import java.util.List;

/**
 * A generation and the earlier ones whose history it continues.
 *
 * @param generations the latest of them, oldest first. Empty in a record from before archive format
 *     4
 * @param lastForcedNumber the last generation that a forced restart began, or 0
 */
public record Lineage(List<Generation> generations, long lastForcedNumber) {
  public static final Lineage UNRECORDED = new Lineage(List.of(), 0);

  private static final int MAX_GENERATION_COUNT = 32;

  /** The end of a lineage. {@code voters} is empty if {@code generation} has a founder. */
  public record Head(Generation generation, long lastForcedNumber, MemberSample voters) {}

  /** Returns the lineage of a new group. */
  public static Lineage createFirst(long founderId) {
    return new Lineage(List.of(new Generation(1, founderId)), 0);
  }

  /** Returns the lineage of {@code child}, which has restored the history of {@code parent}. */
  public Lineage addGeneration(Generation parent, Generation child, boolean forced) {
    List<Generation> next = new ArrayList<>(generations);
    next.removeIf(it -> it.number() >= parent.number());
    next.addAll(List.of(parent, child));
    return new Lineage(
        next.stream().skip(Math.max(next.size() - MAX_GENERATION_COUNT, 0)).toList(),
        forced ? child.number() : lastForcedNumber);
  }

  /** The result has no founder if this lineage does not list {@code number}. */
  public Generation getGeneration(long number) {
    return generations.stream()
        .filter(it -> it.number() == number)
        .findAny()
        .orElse(new Generation(number, 0));
  }

  /** Returns false if {@code generation} is known not to be part of this history. */
  public boolean mayContain(Generation generation) {
    boolean precedesList = generations.stream().allMatch(it -> it.number() > generation.number());
    return precedesList
        ? generation.founderId() == 0 || generations.size() == MAX_GENERATION_COUNT
        : generations.contains(generation);
  }

  /**
   * Tells whether {@code other} continues the group's history differently, although no operator has
   * forced either of them. After a forced restart, the higher generation wins.
   */
  public boolean divergesFrom(Head other) {
    return lastForcedNumber == other.lastForcedNumber() && !mayContain(other.generation());
  }
}
