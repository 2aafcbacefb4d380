package org.baton.core.state;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.api.Peer;

/**
 * A view as it is recorded on disk.
 *
 * @param archiveMembers a removed member stays here, and counts as failed, until it is replaced
 * @param generation the generation whose archives {@code archiveMembers} write
 * @param minIndex a message that was durable when the view was recorded
 * @param minRevision a revision of {@code generation} that every voter has synced, or 0
 * @param directoryIds by member id, the oldest identity of its data directory, if that is an
 *     earlier member
 */
public record DurableView(
    List<Peer> voters,
    List<Peer> archiveMembers,
    long generation,
    long minIndex,
    long minRevision,
    Map<Long, Long> directoryIds) {
  DurableView withVoters(List<Peer> members) {
    return new DurableView(
        members, archiveMembers, generation, minIndex, minRevision, directoryIds);
  }

  public static List<Long> listIds(List<Peer> members) {
    return members.stream().map(Peer::id).toList();
  }

  /** Returns the ids of {@code members} as a new mutable set, in the same order. */
  public static Set<Long> collectIds(List<Peer> members) {
    return new LinkedHashSet<>(listIds(members));
  }

  /** Tells whether more than half of {@code members} are among {@code memberIds}. */
  public static boolean hasMajority(List<Peer> members, Set<Long> memberIds) {
    return Quorums.isMajority(
        members.stream().filter(it -> memberIds.contains(it.id())).count(), members.size());
  }

  /**
   * Tells whether {@code directories} stand for more than half of {@code members}. A data directory
   * is given by its identities, oldest first, and counts for one member at most.
   */
  public static boolean hasDirectoryMajority(List<Peer> members, List<List<Long>> directories) {
    Set<Long> memberIds = collectIds(members);
    return hasMajority(
        members,
        directories.stream()
            .flatMap(directoryIds -> findNewestId(directoryIds, memberIds).stream())
            .collect(Collectors.toSet()));
  }

  /**
   * Returns the one of {@code memberIds} for which a data directory counts. Its older identities
   * may have been copied from another directory.
   */
  public static Optional<Long> findNewestId(List<Long> directoryIds, Set<Long> memberIds) {
    return directoryIds.reversed().stream().filter(memberIds::contains).findFirst();
  }

  /** Returns the ids of {@code voters}, with {@code promotedIds} and without {@code removedIds}. */
  public static Set<Long> collectIdsAfter(
      List<Peer> voters, List<Long> promotedIds, List<Long> removedIds) {
    Set<Long> ids = collectIds(voters);
    ids.addAll(promotedIds);
    removedIds.forEach(ids::remove);
    return ids;
  }
}
