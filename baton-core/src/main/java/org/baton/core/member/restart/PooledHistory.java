package org.baton.core.member.restart;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.member.restart.Inventory.Extent;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;

/**
 * The history of {@code generation} up to {@code end}, which {@code sources} hold between them.
 *
 * @param memberIds members of that history, if {@code generation} has no founder
 */
record PooledHistory(
    Generation generation, ArchivePosition end, List<Source> sources, List<Long> memberIds) {
  record Source(Peer member, Inventory inventory, boolean isSlow) {}

  record Offer(Peer member, StoredFile file) {}

  /** Returns nothing unless {@code sources} have a snapshot of that history. */
  static Optional<PooledHistory> assemble(
      Generation generation, List<Source> sources, List<Long> memberIds) {
    var empty = new PooledHistory(generation, ArchivePosition.ORIGIN, sources, memberIds);
    return StoredHistory.assemble(empty.selectExtents().toList())
        .map(it -> new PooledHistory(generation, it.getEnd(), sources, memberIds));
  }

  /** Returns the extents of {@code inventory} that belong to this history. */
  List<Extent> listExtents(Inventory inventory) {
    return inventory.listExtents(generation).stream()
        .filter(it -> !it.members().isDisjointFrom(memberIds))
        .toList();
  }

  ArchivePosition getNewestSnapshot() {
    return StoredHistory.assemble(selectExtents().toList())
        .orElseThrow()
        .extents()
        .getFirst()
        .start();
  }

  boolean isSlow(Peer member) {
    return sources.stream().anyMatch(it -> it.isSlow() && it.member().equals(member));
  }

  /** Tells whether an archive has synced entries after {@code end}, and lost them since. */
  boolean endsBeforeMark() {
    return sources.stream()
        .flatMap(it -> it.inventory().endMarks().stream())
        .anyMatch(it -> it.generation().equals(generation) && it.isAfter(end));
  }

  Stream<Extent> selectExtents() {
    return sources.stream().flatMap(it -> listExtents(it.inventory()).stream());
  }

  /**
   * Returns the alternatives for the next file that {@code local} needs to hold the end durably,
   * which may be a copy of its own last entries. Ignores what precedes an archive of {@code local},
   * which was already durable elsewhere.
   */
  List<Offer> listTailOffers(Inventory local) {
    Optional<ArchivePosition> localEnd =
        listExtents(local).stream()
            .filter(extent -> !extent.start().isAfter(end))
            .map(Extent::syncedEnd)
            .max(Comparator.comparingLong(ArchivePosition::slotIndex));
    return listOffers(localEnd);
  }

  /** Tells whether {@code local} holds the end durably. */
  boolean isHeldBy(Inventory local) {
    return !local.extents().isEmpty() && listTailOffers(local).isEmpty();
  }

  /** Returns the alternatives for the next file that a member lacks, or none. */
  List<Offer> listOffers(Optional<ArchivePosition> localEnd) {
    if (localEnd.isEmpty()) {
      return listNewestSnapshots();
    }
    if (!end.isAfter(localEnd.get())) {
      return List.of();
    }
    List<Offer> segments =
        listFiles(
            inventory ->
                listExtents(inventory).stream()
                    .filter(extent -> extent.continuesFrom(localEnd.get()))
                    .map(extent -> new StoredFile.Segment(extent, localEnd.get())));
    return segments.isEmpty() ? listNewestSnapshots() : segments;
  }

  private List<Offer> listNewestSnapshots() {
    long newestSlot = getNewestSnapshot().slotIndex();
    return listFiles(
        inventory ->
            listExtents(inventory).stream()
                .filter(extent -> extent.hasSnapshot() && extent.start().slotIndex() == newestSlot)
                .map(StoredFile.Snapshot::new));
  }

  private List<Offer> listFiles(Function<Inventory, Stream<StoredFile>> selectFiles) {
    return sources.stream()
        .flatMap(it -> selectFiles.apply(it.inventory()).map(file -> new Offer(it.member(), file)))
        .toList();
  }
}
