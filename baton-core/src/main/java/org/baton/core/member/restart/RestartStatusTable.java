package org.baton.core.member.restart;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.member.join.PollTiming;
import org.baton.core.member.restart.Inventory.Extent;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.DurableView;
import org.baton.core.state.Generation;
import org.baton.core.state.Lineage;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.record.MemberRecord;

/** The recent statuses of the group's members, this one included, and their highest record. */
final class RestartStatusTable {
  /** A status, and when its member was first and last heard. */
  record Entry(Peer member, RestartStatus status, long firstHeardNanos, long heardNanos) {
    /** Otherwise they may be successive processes on one data directory. */
    boolean isConcurrentWith(Entry other) {
      return heardNanos - other.firstHeardNanos > 0 && other.heardNanos - firstHeardNanos > 0;
    }
  }

  private final Map<String, Entry> entriesByAddress = new LinkedHashMap<>();
  private ViewRecord record;

  RestartStatusTable(ViewRecord ownRecord) {
    record = ownRecord.addWitness();
  }

  ViewRecord getRecord() {
    return record;
  }

  void addRecord(ViewRecord other) {
    if (other.version().isAfter(record.version())) {
      record = other.addWitness();
    }
  }

  /** Returns false for a member of another group with the same name, and ignores it. */
  boolean addStatus(Peer member, RestartStatus status, long nowNanos) {
    if (status.known().filter(it -> it.groupId() != record.groupId()).isPresent()) {
      return false;
    }
    Entry last = entriesByAddress.get(member.address());
    long firstHeardNanos =
        last != null && last.member().equals(member) ? last.firstHeardNanos() : nowNanos;
    entriesByAddress.put(member.address(), new Entry(member, status, firstHeardNanos, nowNanos));
    return true;
  }

  /** Also forgets a record that no directory holds any more, such as a reverted one. */
  void removeExpired(long nowNanos, ViewRecord ownRecord) {
    long expiryNanos = computeTiming().expiryNanos();
    entriesByAddress.values().removeIf(entry -> nowNanos - entry.heardNanos() > expiryNanos);
    if (selectEntries(_ -> true)
        .flatMap(it -> it.status().known().stream())
        .allMatch(it -> record.version().isAfter(it.version()))) {
      record = ownRecord.addWitness();
    }
  }

  PollTiming computeTiming() {
    int memberCount = record.views().stream().mapToInt(it -> it.voters().size()).max().orElse(0);
    return PollTiming.compute(memberCount, countFailedAttempts());
  }

  /** Each attempt since the last view has used a generation number, unless one was forced. */
  private long countFailedAttempts() {
    long fencedGeneration = getFencedGeneration();
    long attemptCount =
        record.views().stream()
            .filter(view -> view.generation() > 0)
            .mapToLong(view -> fencedGeneration - view.generation())
            .max()
            .orElse(0);
    return attemptCount < Generation.MIN_FORCED_STEP ? Math.max(attemptCount - 1, 0) : 0;
  }

  Stream<Entry> selectEntries(Predicate<RestartStatus> condition) {
    return entriesByAddress.values().stream().filter(entry -> condition.test(entry.status()));
  }

  List<Peer> listMembers(Predicate<RestartStatus> condition) {
    return selectEntries(condition).map(Entry::member).toList();
  }

  Optional<Peer> findMember(String address) {
    return Optional.ofNullable(entriesByAddress.get(address)).map(Entry::member);
  }

  /** Returns the identities of each directory that meets {@code condition}. */
  List<List<Long>> listDirectories(Predicate<RestartStatus> condition) {
    return selectEntries(condition).map(it -> it.status().getMemberIds()).toList();
  }

  /** Returns the members that others expect to restart the group. */
  List<Peer> listReferrals() {
    return selectEntries(_ -> true)
        .flatMap(it -> it.status().candidate().stream())
        .distinct()
        .toList();
  }

  /** Returns a member of a generation that is running or starting, and not known to be replaced. */
  Optional<Peer> findActive() {
    long generation = record.version().generation();
    return listMembers(it -> it.isActive() && it.getFencedGeneration() >= generation).stream()
        .findFirst();
  }

  /** Tells whether a member runs a generation, or asks everyone as the candidate. */
  boolean hasCoordinator() {
    return findActive().isPresent()
        || selectEntries(_ -> true)
            .anyMatch(it -> it.status().candidate().equals(Optional.of(it.member())));
  }

  long getFencedGeneration() {
    return selectEntries(_ -> true)
        .mapToLong(it -> it.status().getFencedGeneration())
        .max()
        .orElse(0);
  }

  /** Tells whether enough voters still run, so that they need no restart to recover. */
  boolean hasSurvivingMajority() {
    return record.hasVoterMajorities(
        listMembers(RestartStatus::isStalled).stream().map(it -> List.of(it.id())).toList());
  }

  /**
   * Returns the member that should restart the group: the one with the least to copy. It stays the
   * candidate once it has a ballot, although the others catch up with it. The voters of a sealed
   * view come last, because a founder that resigns can no longer answer for its view.
   */
  Optional<Entry> findCandidate() {
    long generation = findHistory().map(it -> it.generation().number()).orElse(0L);
    return selectCandidates()
        .max(
            Comparator.comparing((Entry it) -> it.status().phase() == RestartStatus.Phase.WAITING)
                .thenComparing(it -> !it.status().copyFailed())
                .thenComparing(it -> !it.status().isDiskSlow())
                .thenComparing(RestartStatusTable::hasOwnBallot)
                .thenComparing(it -> !hasFailedAsFounder(it.status(), generation))
                .thenComparing(it -> !isSealedVoter(it.status()))
                .thenComparingLong(it -> getEndSlot(it.status().inventory(), generation))
                .thenComparingLong(it -> it.member().id()));
  }

  private boolean isSealedVoter(RestartStatus status) {
    return record.findWitness().isPresent()
        && status.getMemberIds().stream().anyMatch(record::hasVoter);
  }

  Stream<Entry> selectCandidates() {
    Set<Long> archiveIds = DurableView.collectIds(record.listArchiveMembers());
    Predicate<RestartStatus> hasArchive =
        it ->
            !it.inventory().extents().isEmpty()
                || !Collections.disjoint(archiveIds, it.getMemberIds());
    return selectEntries(hasArchive.and(it -> it.recorded().isPresent()));
  }

  /**
   * Pools the generation that the record names, or else the closest earlier one with a snapshot. A
   * later one belongs to a restart that did not complete, and replaces an earlier one unless its
   * snapshot is older.
   */
  Optional<PooledHistory> findHistory() {
    long number = findArchiveGeneration().orElse(record.version().generation());
    List<PooledHistory.Source> sources =
        selectEntries(it -> !it.inventory().equals(Inventory.EMPTY))
            .map(
                it ->
                    new PooledHistory.Source(
                        it.member(),
                        cutGenerationsBefore(number, it.status().inventory()),
                        it.status().isDiskSlow()))
            .toList();
    List<Extent> snapshots =
        selectExtents()
            .filter(Extent::hasSnapshot)
            .sorted(Comparator.comparingLong(it -> -it.generation().number()))
            .toList();
    Optional<PooledHistory> recorded =
        snapshots.stream()
            .map(Extent::generation)
            .filter(it -> it.number() <= number && record.lineage().mayContain(it))
            .flatMap(
                it ->
                    PooledHistory.assemble(
                        it, sources, it.hasFounder() ? List.of() : record.listMemberIds())
                        .stream())
            .findFirst();
    if (recorded.filter(it -> it.generation().number() == number).isPresent()) {
      return recorded;
    }
    long minIndex = recorded.map(it -> it.getNewestSnapshot().lastIndex()).orElse(0L);
    return snapshots.stream()
        .filter(it -> it.generation().number() > number && it.start().lastIndex() >= minIndex)
        .findFirst()
        .flatMap(it -> PooledHistory.assemble(it.generation(), sources, it.members().ids()))
        .or(() -> recorded);
  }

  /** The successor of each such generation has used the indexes after its end again. */
  private Inventory cutGenerationsBefore(long number, Inventory inventory) {
    Inventory result = inventory;
    for (Extent extent : inventory.extents()) {
      Generation generation = extent.generation();
      if (generation.number() < number) {
        Optional<ArchivePosition> end = record.lineage().findEnd(generation);
        result = end.isPresent() ? result.cutAt(generation, end.get()) : result;
      }
    }
    return result;
  }

  private Stream<Extent> selectExtents() {
    return selectEntries(_ -> true).flatMap(it -> it.status().inventory().extents().stream());
  }

  /**
   * Returns the members whose records are of another history than the highest one. A record that is
   * too old to compare counts as an old copy, but only while most records are not.
   */
  List<Peer> listDivergedMembers() {
    List<Peer> unrelated = listMembersByHead(record::isUnrelatedTo);
    return !unrelated.isEmpty() && 2 * unrelated.size() >= listMembersByHead((_, _) -> true).size()
        ? unrelated
        : listMembersByHead(record::divergesFrom);
  }

  private List<Peer> listMembersByHead(BiPredicate<ViewRecord.Version, Lineage.Head> condition) {
    return listMembers(
        status ->
            status
                .known()
                .filter(known -> !known.version().isAfter(record.version()))
                .flatMap(
                    known -> known.head().filter(head -> condition.test(known.version(), head)))
                .isPresent());
  }

  /** Returns the index of the last message of the pooled history, or 0. */
  long getLastIndex() {
    return findHistory().map(it -> it.end().lastIndex()).orElse(0L);
  }

  /** Returns the generation of the last view. */
  Optional<Long> findArchiveGeneration() {
    return record.views().stream()
        .map(DurableView::generation)
        .filter(generation -> generation > 0)
        .max(Comparator.naturalOrder())
        .or(this::inferArchiveGeneration);
  }

  /** A member record of format 3 names no generation, but the archives name their members. */
  private Optional<Long> inferArchiveGeneration() {
    List<Long> memberIds =
        record.views().reversed().stream()
            .limit(1)
            .flatMap(view -> Stream.concat(view.voters().stream(), view.archiveMembers().stream()))
            .map(Peer::id)
            .toList();
    return selectExtents()
        .filter(it -> !Collections.disjoint(it.members().ids(), memberIds))
        .map(it -> it.generation().number())
        .findAny();
  }

  private static boolean hasOwnBallot(Entry entry) {
    return entry.status().recorded().orElseThrow().promise().founderId() == entry.member().id();
  }

  /** Tells whether this directory's member proposed the last restart, which reached no view. */
  private static boolean hasFailedAsFounder(RestartStatus status, long historyGeneration) {
    MemberRecord.Ballot promise = status.recorded().orElseThrow().promise();
    return promise.generation() > historyGeneration
        && status.getMemberIds().contains(promise.founderId());
  }

  private static long getEndSlot(Inventory inventory, long generation) {
    return StoredHistory.assemble(inventory.listExtents(generation))
        .map(it -> it.getEnd().slotIndex())
        .orElse(-1L);
  }
}
