package org.baton.core.member.restart;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.member.restart.RestartStatusTable.Entry;
import org.baton.core.state.DurableView;
import org.baton.core.state.ViewRecord;

/**
 * Decides which data directory answers for which member. Copies share identities, and addresses and
 * default names are reused, so a directory may fit several members. Quorums intersect only if it
 * counts for one.
 */
final class DirectoryMatching {
  private final List<Entry> entries;
  private final Map<Long, Long> directoryIds;

  /** The address tells apart the members with such a name. */
  private final Set<String> sharedNames = new HashSet<>();

  DirectoryMatching(RestartStatusTable table) {
    entries = table.selectEntries(_ -> true).toList();
    directoryIds = table.getRecord().collectDirectoryIds();
    for (List<Peer> members : listMemberSets(table.getRecord())) {
      Set<String> names = new HashSet<>();
      members.stream().map(Peer::name).filter(name -> !names.add(name)).forEach(sharedNames::add);
    }
    // All members that left before the witness start again with it, and may have its name.
    ViewRecord record = table.getRecord();
    record
        .findWitness()
        .filter(witness -> record.departed().stream().anyMatch(it -> sharesName(it, witness)))
        .ifPresent(witness -> sharedNames.add(witness.name()));
  }

  /** Matches a view's voters or archive members one to one: first by identity, then by name. */
  Map<Peer, Entry> matchMembers(List<Peer> members) {
    Map<Peer, Entry> matches = matchByIdentity(members);
    Set<Peer> matchedProcesses = new HashSet<>();
    matches.values().forEach(entry -> matchedProcesses.add(entry.member()));
    for (Entry entry : entries) {
      if (!matchedProcesses.contains(entry.member())) {
        members.stream()
            .filter(member -> canAnswerByName(entry, member) && !matches.containsKey(member))
            .findFirst()
            .ifPresent(member -> matches.put(member, entry));
      }
    }
    return matches;
  }

  /**
   * Returns the running members that have the name of one of {@code silent}, but another member's
   * directory.
   */
  List<Peer> listUnmatchedSuccessors(List<Peer> silent) {
    return entries.stream()
        .filter(
            entry ->
                silent.stream()
                    .anyMatch(it -> isSuccessor(entry.member(), it) && !canAnswerByName(entry, it)))
        .map(Entry::member)
        .toList();
  }

  /** See {@link RestartMessage.Proposal#assignedIds}. */
  Map<Long, List<Long>> assignIds(ViewRecord record) {
    Map<Long, List<Long>> assignedIds = new LinkedHashMap<>();
    listMemberSets(record).stream()
        .flatMap(members -> matchMembers(members).entrySet().stream())
        .filter(match -> !match.getValue().status().getMemberIds().contains(match.getKey().id()))
        .distinct()
        .forEach(
            match ->
                assignedIds
                    .computeIfAbsent(match.getValue().member().id(), _ -> new ArrayList<>())
                    .add(match.getKey().id()));
    return assignedIds;
  }

  /** Of two directories with one identity, the original runs under that member's name. */
  private Map<Peer, Entry> matchByIdentity(List<Peer> members) {
    Map<Long, Peer> membersById = new HashMap<>();
    members.forEach(member -> membersById.put(member.id(), member));
    Map<Peer, Entry> matches = new LinkedHashMap<>();
    for (Entry entry : entries) {
      DurableView.findNewestId(entry.status().getMemberIds(), membersById.keySet())
          .map(membersById::get)
          .filter(member -> !matches.containsKey(member) || isSuccessor(entry.member(), member))
          .ifPresent(member -> matches.put(member, entry));
    }
    return matches;
  }

  /** Another member's directory may only have got the address, and so the name, of a silent one. */
  private boolean canAnswerByName(Entry entry, Peer member) {
    return isSuccessor(entry.member(), member)
        && entry
            .status()
            .findOwner()
            .map(
                owner ->
                    isSuccessor(owner, member)
                        || isOldCopyOf(member, entry)
                        || hasOtherDirectory(owner, entry))
            .orElse(true);
  }

  private boolean isOldCopyOf(Peer member, Entry entry) {
    return entry
        .status()
        .getMemberIds()
        .contains(directoryIds.getOrDefault(member.id(), member.id()));
  }

  private boolean hasOtherDirectory(Peer owner, Entry copy) {
    return entries.stream()
        .filter(other -> !other.member().equals(copy.member()) && other.isConcurrentWith(copy))
        .map(Entry::status)
        .anyMatch(
            other ->
                other.getMemberIds().contains(owner.id())
                    || other.findOwner().filter(it -> isSuccessor(it, owner)).isPresent());
  }

  private boolean isSuccessor(Peer candidate, Peer member) {
    return candidate.name().equals(member.name())
        && (candidate.address().equals(member.address()) || !sharedNames.contains(member.name()));
  }

  private static boolean sharesName(Peer first, Peer second) {
    return first.name().equals(second.name()) && !first.address().equals(second.address());
  }

  private static List<List<Peer>> listMemberSets(ViewRecord record) {
    return record.views().stream()
        .flatMap(view -> Stream.of(view.archiveMembers(), view.voters()))
        .toList();
  }
}
