package org.baton.core.archive;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.baton.api.Departure;
import org.baton.api.Restart;
import org.baton.core.state.Command;
import org.baton.core.state.Durability;
import org.baton.core.state.DurableView;
import org.baton.core.state.SyncPoint;
import org.baton.spi.Roster;

/**
 * Derives the durable index from the ordered reports of the archive members, and releases what
 * waits for it: the results of this member's sends, and the departures that resolve unknown sends.
 */
final class Acceptance {
  private record PendingSequence(long index, long sequence) {}

  private record PendingDepartures(long index, List<Departure> departures) {}

  private final LongConsumer acceptSequence;
  private final Consumer<List<Departure>> confirmDepartures;
  private final Map<Long, SyncPoint> syncedPoints = new HashMap<>();
  private final ArrayDeque<PendingSequence> sequences = new ArrayDeque<>();
  private final ArrayDeque<PendingDepartures> departures = new ArrayDeque<>();
  private SyncPoint durablePoint = SyncPoint.NONE;

  Acceptance(LongConsumer acceptSequence, Consumer<List<Departure>> confirmDepartures) {
    this.acceptSequence = acceptSequence;
    this.confirmDepartures = confirmDepartures;
  }

  SyncPoint getDurablePoint() {
    return durablePoint;
  }

  /** This member's messages up to {@code sequence} have indexes up to {@code index}. */
  void addSequence(long index, long sequence) {
    sequences.add(new PendingSequence(index, sequence));
    releaseDurable();
  }

  /** The messages of the departed members have indexes up to {@code index}. */
  void addDepartures(long index, List<Departure> departed) {
    departures.add(new PendingDepartures(index, departed));
    releaseDurable();
  }

  void recordReport(Command.ReportSync report) {
    syncedPoints.merge(report.memberId(), report.point(), SyncPoint::max);
  }

  /** While a view is prepared, a message needs a majority of its archive members as well. */
  void update(Durability durability) {
    if (!durability.established()) {
      return;
    }
    SyncPoint synced =
        durability.record().views().stream()
            .map(this::getMajorityPoint)
            .min(Comparator.naturalOrder())
            .orElseThrow();
    // The first view of a generation is committed only after its archive is synced.
    long recoveredIndex = durability.restart().map(Restart::recoveredIndex).orElse(0L);
    durablePoint = durablePoint.max(synced).max(new SyncPoint(recoveredIndex, 0));
    releaseDurable();
  }

  /** Forgets the reports of members that can never be archive members again. */
  void retainReports(Durability durability, Roster roster) {
    List<Long> archiveIds = DurableView.listIds(durability.record().listArchiveMembers());
    syncedPoints.keySet().removeIf(id -> !roster.isVoter(id) && !archiveIds.contains(id));
  }

  private SyncPoint getMajorityPoint(DurableView view) {
    List<SyncPoint> points =
        view.archiveMembers().stream()
            .map(it -> syncedPoints.getOrDefault(it.id(), SyncPoint.NONE))
            .sorted()
            .toList();
    return points.get((points.size() - 1) / 2);
  }

  private void releaseDurable() {
    while (!departures.isEmpty() && departures.element().index() <= durablePoint.index()) {
      confirmDepartures.accept(departures.remove().departures());
    }
    long sequence = 0;
    while (!sequences.isEmpty() && sequences.element().index() <= durablePoint.index()) {
      sequence = sequences.remove().sequence();
    }
    if (sequence > 0) {
      acceptSequence.accept(sequence);
    }
  }
}
