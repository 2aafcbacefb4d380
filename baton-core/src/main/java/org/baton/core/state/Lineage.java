package org.baton.core.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.baton.api.Peer;
import org.baton.spi.codec.Since;

/**
 * A generation and the earlier ones whose history it continues.
 *
 * @param generations the latest of them, oldest first. Empty in a record from before archive format
 *     4
 * @param lastForcedNumber the last generation that a forced restart began, or 0
 * @param recoveredIndexes by generation number, the last index that an unforced restart recovered
 *     from it. An archive's later messages are not part of this history
 * @param legacyMemberIds all voters of the generations without a founder, or empty if some are
 *     unknown. The departures of a view record expire
 * @param forcedIndexes like {@code recoveredIndexes}, for forced restarts. An archive's later
 *     messages may have been delivered, so they stay readable
 * @param endSlots by generation number, the last archived slot that a restart recovered, or 0 if
 *     that generation made no callback. An archive's later events are not part of this history
 * @param holderAddresses by address, the last earlier generation at whose end a member with that
 *     address was a current or former archive member. No later archive copies that history
 * @param omitsHolders a forced restart below level 3 precedes those that recorded their holders
 * @param abandonedGenerations the latest generations that this lineage listed before a forced
 *     restart returned to an earlier one
 */
public record Lineage(
    List<Generation> generations,
    long lastForcedNumber,
    Map<Long, Long> recoveredIndexes,
    List<Long> legacyMemberIds,
    Map<Long, Long> forcedIndexes,
    @Since(2) Map<Long, Long> endSlots,
    @Since(3) Map<String, Long> holderAddresses,
    @Since(3) boolean omitsHolders,
    @Since(3) List<AbandonedGeneration> abandonedGenerations) {
  public static final Lineage UNRECORDED = createWithoutRestarts(List.of());

  private static final int MAX_GENERATION_COUNT = 1024;
  private static final int LEVEL_2_MAX_GENERATION_COUNT = 32;
  private static final int MAX_ABANDONED_COUNT = 32;

  /** The end of a lineage. {@code voters} is empty if {@code generation} has a founder. */
  public record Head(Generation generation, long lastForcedNumber, MemberSample voters) {}

  /** The history of {@code generation} equals this one up to the end of {@code ancestor}. */
  @Since(3)
  public record AbandonedGeneration(Generation generation, Generation ancestor) {}

  /** Returns the lineage of a new group. */
  public static Lineage createFirst(long founderId) {
    return createWithoutRestarts(List.of(new Generation(1, founderId)));
  }

  private static Lineage createWithoutRestarts(List<Generation> generations) {
    return new Lineage(
        generations, 0, Map.of(), List.of(), Map.of(), Map.of(), Map.of(), false, List.of());
  }

  /** Returns the lineage of {@code child}, which has restored the history of {@code parent}. */
  public Lineage addGeneration(Generation parent, Generation child, boolean forced, int level) {
    int maxCount = level >= 3 ? MAX_GENERATION_COUNT : LEVEL_2_MAX_GENERATION_COUNT;
    List<Generation> next = new ArrayList<>(generations);
    next.removeIf(it -> it.number() >= parent.number());
    next.addAll(List.of(parent, child));
    List<Generation> retained = next.stream().skip(Math.max(next.size() - maxCount, 0)).toList();
    Generation oldest = retained.getFirst();
    Map<String, Long> retainedHolders = new TreeMap<>(holderAddresses);
    retainedHolders.values().removeIf(number -> number < oldest.number());
    return new Lineage(
        retained,
        forced ? child.number() : lastForcedNumber,
        new TreeMap<>(new TreeMap<>(recoveredIndexes).subMap(oldest.number(), parent.number())),
        oldest.hasFounder() ? List.of() : legacyMemberIds,
        new TreeMap<>(new TreeMap<>(forcedIndexes).subMap(oldest.number(), parent.number())),
        new TreeMap<>(new TreeMap<>(endSlots).subMap(oldest.number(), parent.number())),
        retainedHolders,
        level >= 3 && mayOmitHolders(),
        level >= 3 ? listAbandonedAfter(parent) : List.of());
  }

  private List<AbandonedGeneration> listAbandonedAfter(Generation parent) {
    List<AbandonedGeneration> all = new ArrayList<>(abandonedGenerations);
    if (generations.contains(parent)) {
      all.replaceAll(
          it ->
              it.ancestor().number() > parent.number()
                  ? new AbandonedGeneration(it.generation(), parent)
                  : it);
      generations.stream()
          .filter(it -> it.number() > parent.number())
          .forEach(it -> all.add(new AbandonedGeneration(it, parent)));
    }
    return all.stream().skip(Math.max(all.size() - MAX_ABANDONED_COUNT, 0)).toList();
  }

  /** Returns the last index that the unlisted {@code generation} shares with this history. */
  public Optional<Long> findSharedIndex(Generation generation) {
    return abandonedGenerations.stream()
        .filter(it -> it.generation().equals(generation))
        .findAny()
        .flatMap(it -> findEndIndex(it.ancestor()));
  }

  /** Tells whether a forced restart below level 3 has dropped the archive members of a view. */
  boolean mayOmitHolders() {
    return omitsHolders || (lastForcedNumber > 0 && holderAddresses.isEmpty());
  }

  /** Records that the directories of {@code holders} may have the history up to {@code parent}. */
  public Lineage withHolders(Generation parent, List<Peer> holders) {
    Map<String, Long> addresses = new TreeMap<>(holderAddresses);
    holders.forEach(it -> addresses.put(it.address(), parent.number()));
    return new Lineage(
        generations,
        lastForcedNumber,
        recoveredIndexes,
        legacyMemberIds,
        forcedIndexes,
        endSlots,
        addresses,
        omitsHolders,
        abandonedGenerations);
  }

  /** Tells whether {@code generation} may be an ancestor that no longer fits into the list. */
  public boolean mayHaveExpired(Generation generation) {
    return mayHaveExpiredGenerations() && generation.number() < generations.getFirst().number();
  }

  private boolean mayHaveExpiredGenerations() {
    return generations.size() >= LEVEL_2_MAX_GENERATION_COUNT
        && generations.getFirst().number() > 1;
  }

  /** Records that the history continues after {@code recoveredIndex} of {@code parent}. */
  public Lineage withRecoveredIndex(Generation parent, long recoveredIndex, boolean forced) {
    Map<Long, Long> indexes = new TreeMap<>(forced ? forcedIndexes : recoveredIndexes);
    indexes.put(parent.number(), recoveredIndex);
    return forced
        ? new Lineage(
            generations,
            lastForcedNumber,
            recoveredIndexes,
            legacyMemberIds,
            indexes,
            endSlots,
            holderAddresses,
            omitsHolders,
            abandonedGenerations)
        : new Lineage(
            generations,
            lastForcedNumber,
            indexes,
            legacyMemberIds,
            forcedIndexes,
            endSlots,
            holderAddresses,
            omitsHolders,
            abandonedGenerations);
  }

  public Lineage withEndSlot(Generation parent, long endSlot) {
    Map<Long, Long> slots = new TreeMap<>(endSlots);
    slots.put(parent.number(), endSlot);
    return new Lineage(
        generations,
        lastForcedNumber,
        recoveredIndexes,
        legacyMemberIds,
        forcedIndexes,
        slots,
        holderAddresses,
        omitsHolders,
        abandonedGenerations);
  }

  /** {@code memberIds} must include every voter since the founding. */
  public Lineage withLegacyMemberIds(List<Long> memberIds) {
    return legacyMemberIds.isEmpty() && hasLegacyGenerations()
        ? new Lineage(
            generations,
            lastForcedNumber,
            recoveredIndexes,
            memberIds,
            forcedIndexes,
            endSlots,
            holderAddresses,
            omitsHolders,
            abandonedGenerations)
        : this;
  }

  private boolean hasLegacyGenerations() {
    return generations.isEmpty() || !generations.getFirst().hasFounder();
  }

  /** Returns the last index of {@code generation} that belongs to this history, if it is known. */
  public Optional<Long> findRecoveredIndex(Generation generation) {
    return Optional.ofNullable(recoveredIndexes.get(generation.number()))
        .filter(_ -> generations.contains(generation));
  }

  /** Like {@link #findRecoveredIndex}, also if a forced restart ended {@code generation}. */
  public Optional<Long> findEndIndex(Generation generation) {
    return findRecoveredIndex(generation)
        .or(() -> Optional.ofNullable(forcedIndexes.get(generation.number())))
        .filter(_ -> generations.contains(generation));
  }

  /** Like {@link #findEndIndex}, with the slot. A restart at level 1 has not recorded that. */
  public Optional<ArchivePosition> findEnd(Generation generation) {
    Long endSlot = endSlots.get(generation.number());
    return endSlot == null
        ? Optional.empty()
        : findEndIndex(generation).map(endIndex -> new ArchivePosition(endSlot, endIndex));
  }

  /**
   * Unlike {@link #mayContain}, returns false if {@code generation} has expired from the list. One
   * without a founder must also be identified by its members.
   */
  public boolean contains(Generation generation) {
    return generation.hasFounder()
        ? generations.contains(generation)
        : hasLegacyGenerations() && mayContain(generation);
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
        ? generation.founderId() == 0 || mayHaveExpiredGenerations()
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
