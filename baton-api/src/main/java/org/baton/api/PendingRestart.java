package org.baton.api;

import java.util.List;
import java.util.Optional;

/**
 * What a member that has started from disk knows while it finds no running group.
 *
 * @param generation the last generation that any answering member knows
 * @param voters the members of the last view, and of any view that was prepared to follow it
 * @param missingVoters those of them for which no intact data directory has answered. In a view of
 *     over 16, only {@code longestArchive} asks all of them.
 * @param missingArchives the archive members for which no intact archive has answered, and the
 *     former ones too if the history is incomplete without them
 * @param longestArchive the answering member that restarts the group, if any has a snapshot
 * @param longestIndex the index of the last message that the answering archives hold between them
 * @param unmetRequirement what the restart waits for, as a message for an operator
 */
public record PendingRestart(
    long generation,
    List<Peer> voters,
    List<Peer> missingVoters,
    List<Peer> missingArchives,
    Optional<Peer> longestArchive,
    long longestIndex,
    String unmetRequirement) {}
