package org.baton.core.member.restart;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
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
import org.baton.core.state.Generation;
import org.baton.core.state.ViewRecord;

/**
 * Decides whether the directories that meet {@code hasAnswered} may restart the group. They must
 * intersect every majority that could order a slot, commit a view or sync a message, even if one of
 * them has silently lost what it had synced.
 *
 * @param silentSeeds this member's seeds at which no directory of the group has answered
 */
record RestartQuorum(
    RestartStatusTable table, Predicate<RestartStatus> hasAnswered, List<String> silentSeeds) {
  private static final int MAX_NAMED_COUNT = 10;

  /** Returns what the restart still needs, as a message for an operator. */
  Optional<String> findUnmetRequirement() {
    return findConflict()
        .or(this::findDivergence)
        .or(this::findUnsealedView)
        .or(this::findSingleHostView)
        .or(this::findMissingVoters)
        .or(this::findMissingArchives)
        .or(this::findMissingHistory);
  }

  /**
   * Prefers the candidate's unmet requirement. Unless {@code hasAskedEveryone}, a member without an
   * answer may well be running.
   */
  PendingRestart summarize(boolean hasAskedEveryone) {
    ViewRecord record = table.getRecord();
    Optional<RestartStatusTable.Entry> candidate = table.findCandidate();
    return new PendingRestart(
        record.version().generation(),
        record.listVoters(),
        listMissing(record.views().stream().map(this::countVoters)),
        listMissingArchives(),
        table.findHistory().flatMap(_ -> candidate).map(RestartStatusTable.Entry::member),
        table.getLastIndex(),
        candidate
            .flatMap(it -> it.status().unmetRequirement())
            .or(() -> hasAskedEveryone ? findUnmetRequirement() : describeCandidate(candidate))
            .orElse("enough data directories have answered, and have yet to agree"));
  }

  private Optional<String> describeCandidate(Optional<RestartStatusTable.Entry> candidate) {
    return candidate
        .map(it -> "the candidate " + it.member() + " is collecting the answers")
        .or(this::findMissingArchives)
        .or(this::findUnmetRequirement);
  }

  /** Includes the former archive members only if the history is incomplete without them. */
  List<Peer> listMissingArchives() {
    return findMissingHistory().isPresent()
        ? countHolders().listMissing()
        : listMissing(listArchiveViews().stream().map(this::countArchives));
  }

  private static List<Peer> listMissing(Stream<Tally> tallies) {
    return tallies.flatMap(it -> it.listMissing().stream()).distinct().toList();
  }

  /** Tells whether several voters, and all members that the record requires, have answered. */
  boolean isUnanimous() {
    ViewRecord record = table.getRecord();
    return record.listVoters().size() > 1
        && record.findWitness().isEmpty()
        && Stream.concat(
                record.views().stream().map(this::countVoters),
                listArchiveViews().stream().map(this::countArchives))
            .allMatch(it -> it.silent().isEmpty());
  }

  private Optional<String> findConflict() {
    ViewRecord record = table.getRecord();
    if (record.views().isEmpty()) {
      // The record is from the first snapshot of a founded or forced generation.
      List<Peer> holders =
          table.listMembers(
              it ->
                  it.known().filter(known -> known.version().equals(record.version())).isPresent());
      return Optional.of(
          "no intact view record of generation %d on %s, which may have accepted messages in it; restore that directory, or force the restart"
              .formatted(record.version().generation(), formatNames(holders)));
    }
    Predicate<RestartStatus> knowsLaterRecord =
        it -> it.known().filter(known -> known.version().isAfter(record.version())).isPresent();
    return table
        .selectEntries(knowsLaterRecord.or(RestartStatus::isActive))
        .findFirst()
        .map(
            it ->
                it.member()
                    + (it.status().isActive()
                        ? " is in a running group"
                        : " knows a later view; start the members that joined last"));
  }

  /** Both histories may have accepted messages, so only an operator can choose one. */
  Optional<String> findDivergence() {
    List<Peer> diverged = table.listDivergedMembers();
    return diverged.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the history of "
                + formatNames(diverged)
                + " diverges from that of "
                + formatNames(
                    table.listMembers(it -> it.known().isPresent()).stream()
                        .filter(it -> !diverged.contains(it))
                        .toList())
                + ", as after an incomplete return to a backup; decide which of the two is abandoned, and empty its data directories");
  }

  private Optional<String> findMissingVoters() {
    for (DurableView view : table.getRecord().views()) {
      Tally voters = countVoters(view);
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

  private Optional<String> findUnsealedView() {
    return table.getRecord().needsForcedRestart()
        ? Optional.of(
            "the last view had one member, and no second copy shows that no later view followed it; start every member that may have joined since, and force the restart if this message remains")
        : Optional.empty();
  }

  private Optional<String> findSingleHostView() {
    return table
        .getRecord()
        .findSingleHost()
        .filter(
            host ->
                table.listMembers(hasAnswered.and(it -> it.recorded().isPresent())).stream()
                    .allMatch(it -> it.host().equals(host)))
        .map(
            "the last view was entirely on the host %s, whose directories equal old copies from before members of other hosts joined; start a former member of another host with its directory, or force the restart. A group that never leaves one machine avoids this with the host 'localhost'"
                ::formatted);
  }

  private Optional<String> findMissingArchives() {
    return listArchiveViews().stream()
        .map(this::countArchives)
        .filter(archives -> !archives.hasArchiveMargin())
        .findFirst()
        .map(archives -> "too few archives have answered" + describeMissing(archives));
  }

  /** The files of a stalled member are unknown until it has stopped. */
  private Optional<String> findMissingHistory() {
    if (!table.listMembers(hasAnswered.and(RestartStatus::isStalled)).isEmpty()) {
      return Optional.empty();
    }
    Tally holders = countHolders();
    PooledHistory history =
        table.findHistory().filter(it -> it.generation().equals(getGeneration())).orElse(null);
    if (history == null) {
      return Optional.of(
          "found no intact snapshot of generation "
              + getGeneration().number()
              + describeMissing(holders));
    }
    // An entry that is missing although at most one directory is faulty was never delivered.
    boolean mayFillGap = !holders.silent().isEmpty() || holders.faulty().size() > 1;
    boolean hasGap = history.selectExtents().anyMatch(it -> it.start().isAfter(history.end()));
    long lastIndex = history.end().lastIndex();
    return (hasGap && mayFillGap)
            || history.endsBeforeMark()
            || listArchiveViews().stream().anyMatch(view -> view.minIndex() > lastIndex)
        ? Optional.of(
            "entries after index " + lastIndex + " are missing" + describeMissing(holders))
        : Optional.empty();
  }

  private Generation getGeneration() {
    long number = table.findArchiveGeneration().orElse(table.getRecord().version().generation());
    return table.getRecord().lineage().getGeneration(number);
  }

  /** Returns the views of the last generation, whose history includes that of all earlier ones. */
  private List<DurableView> listArchiveViews() {
    long generation = table.findArchiveGeneration().orElse(0L);
    return table.getRecord().views().stream().filter(it -> it.generation() == generation).toList();
  }

  /** Counts the current and the former archive members, and each data directory only once. */
  private Tally countHolders() {
    List<List<Peer>> memberSets = new ArrayList<>();
    listArchiveViews().forEach(view -> memberSets.add(view.archiveMembers()));
    table.getRecord().formerArchiveMembers().reversed().forEach(it -> memberSets.add(List.of(it)));
    DirectoryMatching matching = new DirectoryMatching(table);
    Map<Peer, RestartStatusTable.Entry> matches = new HashMap<>();
    memberSets.forEach(members -> matches.putAll(matching.matchMembers(members)));
    Set<Peer> answering = new HashSet<>();
    Set<String> silentAddresses = new HashSet<>();
    List<Peer> holders = new ArrayList<>();
    for (Peer member : memberSets.stream().flatMap(List::stream).toList()) {
      RestartStatusTable.Entry match = matches.get(member);
      if (match == null ? silentAddresses.add(member.address()) : answering.add(match.member())) {
        holders.add(member);
      }
    }
    return countArchives(holders, matches);
  }

  private Tally countVoters(DurableView view) {
    return Tally.countAnswers(
        view.voters(),
        new DirectoryMatching(table).matchMembers(view.voters()),
        hasAnswered,
        it -> !isOutdated(it));
  }

  /** Exposes an old copy in a view of one or two, for which no margin exists. */
  private boolean isOutdated(RestartStatus status) {
    ViewRecord.Version synced = status.recorded().map(RestartStatus.Recorded::version).orElse(null);
    if (synced != null
        && table.getRecord().findWitness().isPresent()
        && status.getMemberIds().contains(table.getRecord().listArchiveMembers().getFirst().id())
        && status.getFencedGeneration() < table.getRecord().version().generation()) {
      // No restart is recorded without the sole voter's promise.
      return true;
    }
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

  private Tally countArchives(DurableView view) {
    List<Peer> members = view.archiveMembers();
    return countArchives(members, new DirectoryMatching(table).matchMembers(members));
  }

  private Tally countArchives(List<Peer> members, Map<Peer, RestartStatusTable.Entry> matches) {
    Generation generation = getGeneration();
    return Tally.countAnswers(
        members,
        matches,
        hasAnswered,
        it ->
            !it.readFailed()
                && !it.inventory().hasLostEnd(generation)
                && (members.size() > 1 || !isOutdated(it)));
  }

  private String describeMissing(Tally tally) {
    List<Peer> unmatched = new DirectoryMatching(table).listUnmatchedSuccessors(tally.silent());
    List<Peer> withoutRecord =
        table.listMembers(
            it ->
                it.recorded().isPresent()
                    && it.getMemberIds().isEmpty()
                    && !it.inventory().extents().isEmpty());
    return (tally.silent().isEmpty() ? "" : "; no answer from " + formatNames(tally.silent()))
        + (unmatched.isEmpty()
            ? ""
            : "; "
                + formatNames(unmatched)
                + " has another member's data directory: start the missing directory, or an empty one with that name if it is lost")
        + (tally.faulty().isEmpty()
            ? ""
            : "; empty, outdated, damaged or unwritable: " + formatNames(tally.faulty()))
        + (withoutRecord.isEmpty()
            ? ""
            : "; no intact view record on " + formatNames(withoutRecord))
        + (tally.silent().isEmpty()
            ? "; "
            : "; a member that runs with an empty data directory answers only if a waiting member is among its seeds, so add one instead of forcing; otherwise ")
        + "start or repair what is missing, or force the restart";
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
