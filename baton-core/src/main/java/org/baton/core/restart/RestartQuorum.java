package org.baton.core.restart;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.api.PendingRestart;
import org.baton.core.state.DurableView;
import org.baton.core.state.ViewRecord;

/**
 * Decides whether the directories that meet {@code hasAnswered} may restart the group. They must
 * intersect every majority that could order a slot, commit a view or sync a message, even if one of
 * them has silently lost what it had synced.
 *
 * @param silentSeeds this member's seeds at which no directory of the group has answered
 */
record RestartQuorum(
    StatusTable table, Predicate<RestartStatus> hasAnswered, List<String> silentSeeds) {
  private static final int MAX_NAMED_COUNT = 10;

  /** Returns what the restart still needs, as a message for an operator. */
  Optional<String> findUnmetRequirement() {
    return findConflict()
        .or(this::findMissingVoters)
        .or(this::findMissingArchives)
        .or(this::findMissingHistory);
  }

  /** Prefers the candidate's unmet requirement, because only that member asks everyone. */
  PendingRestart summarize() {
    ViewRecord record = table.getRecord();
    Optional<StatusTable.Entry> candidate = table.findCandidate();
    return new PendingRestart(
        record.version().generation(),
        record.listVoters(),
        countVoters(record.listVoters()).listMissing(),
        listMissingArchives(),
        table.findHistory().flatMap(_ -> candidate).map(StatusTable.Entry::member),
        table.getLastIndex(),
        candidate
            .flatMap(it -> it.status().unmetRequirement())
            .or(this::findUnmetRequirement)
            .orElse("enough data directories have answered, and have yet to agree"));
  }

  /** Includes the former archive members only if the history is incomplete without them. */
  List<Peer> listMissingArchives() {
    return countArchives(findMissingHistory().isPresent() ? listHolders() : listArchiveMembers())
        .listMissing();
  }

  /** Tells whether several voters, and all members that the record requires, have answered. */
  boolean isUnanimous() {
    List<Peer> voters = table.getRecord().listVoters();
    return voters.size() > 1
        && countVoters(voters).silent().isEmpty()
        && countArchives(listArchiveMembers()).silent().isEmpty();
  }

  private Optional<String> findConflict() {
    ViewRecord record = table.getRecord();
    if (record.views().isEmpty()) {
      return Optional.of("no data directory with an intact view record has answered");
    }
    Predicate<RestartStatus> knowsLaterRecord =
        it -> it.known().filter(known -> known.version().isAfter(record.version())).isPresent();
    return table
        .selectEntries(knowsLaterRecord.or(RestartStatus::isActive))
        .findFirst()
        .map(
            it ->
                it.member()
                    + (it.status().isActive() ? " is in a running group" : " knows a later view"));
  }

  private Optional<String> findMissingVoters() {
    for (DurableView view : table.getRecord().views()) {
      Tally voters = countVoters(view.voters());
      if (voters.hasHostMargin()) {
        continue;
      }
      if (!voters.isComplete()) {
        return Optional.of(
            "too few members of the last view have answered" + describeMissing(voters));
      }
      if (!silentSeeds.isEmpty()) {
        return Optional.of(
            "one host has a majority of the last view, so every seed must answer; no answer from "
                + formatNames(silentSeeds));
      }
    }
    return Optional.empty();
  }

  private Optional<String> findMissingArchives() {
    return listArchiveViews().stream()
        .map(view -> countArchives(view.archiveMembers()))
        .filter(archives -> !archives.hasArchiveMargin())
        .findFirst()
        .map(archives -> "too few archives have answered" + describeMissing(archives));
  }

  /** The files of a stalled member are unknown until it has stopped. */
  private Optional<String> findMissingHistory() {
    if (!table.listMembers(hasAnswered.and(RestartStatus::isStalled)).isEmpty()) {
      return Optional.empty();
    }
    Tally holders = countArchives(listHolders());
    PooledHistory history =
        table.findHistory().filter(it -> it.generation() == getGeneration()).orElse(null);
    if (history == null) {
      return Optional.of(
          "found no intact snapshot of generation " + getGeneration() + describeMissing(holders));
    }
    // An entry that is missing although at most one directory is faulty was never delivered.
    boolean mayFillGap = !holders.silent().isEmpty() || holders.faulty().size() > 1;
    boolean hasGap = history.selectExtents().anyMatch(it -> it.start().isAfter(history.end()));
    long lastIndex = history.end().lastIndex();
    return (hasGap && mayFillGap)
            || listArchiveViews().stream().anyMatch(view -> view.minIndex() > lastIndex)
        ? Optional.of(
            "entries after index " + lastIndex + " are missing" + describeMissing(holders))
        : Optional.empty();
  }

  private long getGeneration() {
    long latest = table.getRecord().version().generation();
    return table
        .findArchiveGeneration()
        .or(() -> table.findHistory().map(it -> Math.min(it.generation(), latest)))
        .orElse(latest);
  }

  /** Returns the views of the last generation, whose history includes that of all earlier ones. */
  private List<DurableView> listArchiveViews() {
    long generation = table.findArchiveGeneration().orElse(0L);
    return table.getRecord().views().stream().filter(it -> it.generation() == generation).toList();
  }

  private List<Peer> listArchiveMembers() {
    return listArchiveViews().stream()
        .flatMap(it -> it.archiveMembers().stream())
        .distinct()
        .toList();
  }

  /** Returns the current and the former archive members, and each data directory only once. */
  private List<Peer> listHolders() {
    Set<String> addresses = new HashSet<>();
    return Stream.concat(
            listArchiveMembers().stream(),
            table.getRecord().formerArchiveMembers().reversed().stream())
        .filter(member -> addresses.add(member.address()))
        .toList();
  }

  private Tally countVoters(List<Peer> voters) {
    return Tally.countAnswers(voters, table, hasAnswered, it -> !isOutdated(it));
  }

  /** Exposes an old copy of a sole voter's directory, for which no margin exists. */
  private boolean isOutdated(RestartStatus status) {
    ViewRecord.Version synced = status.recorded().map(RestartStatus.Recorded::version).orElse(null);
    return synced != null
        && table.getRecord().views().stream()
            .filter(view -> view.minRevision() > 0)
            .filter(
                view ->
                    !Collections.disjoint(
                        DurableView.listIds(view.voters()), status.getMemberIds()))
            .anyMatch(
                view ->
                    new ViewRecord.Version(view.generation(), view.minRevision()).isAfter(synced));
  }

  private Tally countArchives(List<Peer> members) {
    long generation = getGeneration();
    return Tally.countAnswers(
        members, table, hasAnswered, it -> !it.inventory().hasLostEnd(generation));
  }

  private static String describeMissing(Tally tally) {
    return (tally.silent().isEmpty() ? "" : "; no answer from " + formatNames(tally.silent()))
        + (tally.faulty().isEmpty()
            ? ""
            : "; empty, outdated, damaged or unwritable: " + formatNames(tally.faulty()));
  }

  static String formatNames(List<?> items) {
    String names =
        items.stream()
            .limit(MAX_NAMED_COUNT)
            .map(Object::toString)
            .collect(Collectors.joining(", "));
    return items.size() > MAX_NAMED_COUNT
        ? names + " and " + (items.size() - MAX_NAMED_COUNT) + " more"
        : names;
  }
}
