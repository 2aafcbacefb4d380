package org.baton.core.restart;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.api.PendingRestart;
import org.baton.core.state.DurableView;
import org.baton.core.state.ViewRecord;

/** The recent standings of the group's members, this one included, and what follows from them. */
final class Census {
  /** Above the interval at which a stalled member inquires. */
  private static final long EXPIRY_NANOS = MILLISECONDS.toNanos(2500);

  /** A standing, and when it was heard. */
  record Entry(Peer member, Standing standing, long heardNanos) {}

  private static final Comparator<Entry> ARCHIVE_ORDER =
      Comparator.comparing(
              (Entry it) -> it.standing().archive().orElseThrow(), Standing.ArchiveEnd.ORDER)
          .thenComparing(it -> it.standing().phase() == Standing.Phase.WAITING)
          .thenComparingLong(it -> it.member().id());

  private final Map<String, Entry> entriesByAddress = new LinkedHashMap<>();
  private ViewRecord record;

  Census(ViewRecord ownRecord) {
    record = ownRecord;
  }

  /** Returns the highest record that this member has seen. */
  ViewRecord getRecord() {
    return record;
  }

  void addRecord(ViewRecord other) {
    if (other.version().isAfter(record.version())) {
      record = other;
    }
  }

  void addStanding(Peer member, Standing standing, long nowNanos) {
    entriesByAddress.put(member.address(), new Entry(member, standing, nowNanos));
  }

  void removeExpired(long nowNanos) {
    entriesByAddress.values().removeIf(entry -> nowNanos - entry.heardNanos() > EXPIRY_NANOS);
  }

  List<Peer> listMembers(Predicate<Standing> condition) {
    return select(condition).map(Entry::member).toList();
  }

  /** Returns the members that others expect to restart the group. */
  List<Peer> listReferrals() {
    return select(_ -> true)
        .flatMap(it -> it.standing().longestArchive().stream())
        .distinct()
        .toList();
  }

  /** Returns a member of a generation that is running or starting, and not known to be replaced. */
  Optional<Entry> findActive() {
    long generation = record.version().generation();
    return select(it -> it.isActive() && it.getFencedGeneration() >= generation).findFirst();
  }

  Optional<Entry> findLongestArchive() {
    return select(standing -> standing.archive().isPresent()).max(ARCHIVE_ORDER);
  }

  long getFencedGeneration() {
    return select(_ -> true).mapToLong(it -> it.standing().getFencedGeneration()).max().orElse(0);
  }

  /**
   * Tells whether the members that meet {@code condition} may restart the group. Their voters
   * intersect every majority that could still order or change a view, and their archives intersect
   * every majority that has accepted a message.
   */
  boolean hasQuorum(Predicate<Standing> condition) {
    return select(_ -> true).noneMatch(it -> it.standing().knownVersion().isAfter(record.version()))
        && record.hasVoterMajorities(collectIds(condition))
        && record.hasArchiveMajorities(collectIds(condition.and(Census::hasIntactArchive)));
  }

  /** Tells whether enough voters still run, so that they need no restart to recover. */
  boolean hasSurvivingMajority() {
    List<Peer> survivors = listMembers(standing -> standing.phase() == Standing.Phase.STALLED);
    return record.hasVoterMajorities(Set.copyOf(DurableView.listIds(survivors)));
  }

  PendingRestart summarize() {
    Set<Long> voterIds = collectIds(_ -> true);
    Set<Long> archiveIds = collectIds(Census::hasIntactArchive);
    Optional<Entry> longest = findLongestArchive();
    return new PendingRestart(
        record.version().generation(),
        record.listVoters(),
        record.listVoters().stream().filter(it -> !voterIds.contains(it.id())).toList(),
        record.listArchiveMembers().stream().filter(it -> !archiveIds.contains(it.id())).toList(),
        longest.map(Entry::member),
        longest
            .flatMap(it -> it.standing().archive())
            .map(Standing.ArchiveEnd::lastIndex)
            .orElse(0L));
  }

  private Set<Long> collectIds(Predicate<Standing> condition) {
    return select(condition)
        .flatMap(it -> it.standing().memberIds().stream())
        .collect(Collectors.toSet());
  }

  private Stream<Entry> select(Predicate<Standing> condition) {
    return entriesByAddress.values().stream().filter(entry -> condition.test(entry.standing()));
  }

  private static boolean hasIntactArchive(Standing standing) {
    return standing.archive().filter(Standing.ArchiveEnd::intact).isPresent();
  }
}
