package org.baton.core.member.restart;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;
import org.baton.core.state.MemberSample;
import org.baton.core.storage.record.EndMark;

/** What a data directory holds intact. */
record Inventory(List<Extent> extents, List<EndMark> endMarks) {
  static final Inventory EMPTY = new Inventory(List.of(), List.of());

  /**
   * The entries of one archive after {@code start}, up to {@code end}. Archives hold only decided
   * slots, so all extents of a generation are ranges of one sequence.
   *
   * @param hasSnapshot there is a snapshot at {@code start}
   * @param damaged synced entries may be missing after {@code end}
   * @param syncedEnd a power loss may erase the later entries, although they are readable
   * @param members identifies the history if {@code generation} has no founder
   */
  record Extent(
      String archiveName,
      Generation generation,
      boolean hasSnapshot,
      ArchivePosition start,
      ArchivePosition end,
      boolean damaged,
      ArchivePosition syncedEnd,
      MemberSample members) {
    Extent withMembers(MemberSample sample) {
      return new Extent(
          archiveName, generation, hasSnapshot, start, end, damaged, syncedEnd, sample);
    }

    /** Keeps a snapshot that follows {@code limit} without a message in between. */
    private Optional<Extent> cutAt(ArchivePosition limit) {
      if (start.lastIndex() > limit.lastIndex()) {
        return Optional.empty();
      }
      ArchivePosition last = start.isAfter(limit) ? start : limit;
      return Optional.of(
          end.isAfter(last)
              ? new Extent(
                  archiveName,
                  generation,
                  hasSnapshot,
                  start,
                  last,
                  false,
                  syncedEnd.isAfter(last) ? last : syncedEnd,
                  members)
              : this);
    }

    boolean continuesFrom(ArchivePosition position) {
      return !start.isAfter(position) && end.isAfter(position);
    }
  }

  List<Extent> listExtents(Generation generation) {
    return extents.stream().filter(it -> it.generation().equals(generation)).toList();
  }

  /** The result may mix several histories. */
  List<Extent> listExtents(long generationNumber) {
    return extents.stream().filter(it -> it.generation().number() == generationNumber).toList();
  }

  Optional<Extent> findLastSnapshot() {
    return extents.reversed().stream().filter(Extent::hasSnapshot).findFirst();
  }

  /** Tells whether the directory is known to have lost its last entries of {@code generation}. */
  boolean hasLostEnd(Generation generation) {
    List<Extent> all = listExtents(generation);
    return all.stream()
        .filter(Extent::damaged)
        .anyMatch(damaged -> all.stream().noneMatch(it -> it.end().isAfter(damaged.end())));
  }

  /** Returns the extents that end before the snapshot of {@code newest}. */
  List<Extent> listSuperseded(Extent newest) {
    return listExtents(newest.generation()).stream()
        .filter(it -> newest.start().isAfter(it.end()))
        .toList();
  }

  Inventory remove(List<Extent> deleted) {
    return new Inventory(extents.stream().filter(it -> !deleted.contains(it)).toList(), endMarks);
  }

  /** Omits what follows {@code limit} in {@code generation}. */
  Inventory cutAt(Generation generation, ArchivePosition limit) {
    return new Inventory(
        extents.stream()
            .flatMap(
                it -> it.generation().equals(generation) ? it.cutAt(limit).stream() : Stream.of(it))
            .toList(),
        endMarks);
  }

  Inventory merge(Inventory other) {
    return new Inventory(
        Stream.concat(extents.stream(), other.extents.stream()).toList(),
        Stream.concat(endMarks.stream(), other.endMarks.stream()).toList());
  }
}
