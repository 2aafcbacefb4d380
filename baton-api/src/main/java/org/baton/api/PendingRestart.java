package org.baton.api;

import java.util.List;
import java.util.Optional;

/**
 * What a member that has started from disk knows while it finds no running group.
 *
 * @param generation the last generation that any answering member knows
 * @param voters the members of the last view, and of any view that was prepared to follow it
 * @param missingVoters those of them for which no data directory has answered
 * @param missingArchives the archive members for which no intact archive has answered
 * @param longestArchive the answering member with the longest archive, if any has one
 * @param longestIndex the index of the last message in that archive
 */
public record PendingRestart(
    long generation,
    List<Peer> voters,
    List<Peer> missingVoters,
    List<Peer> missingArchives,
    Optional<Peer> longestArchive,
    long longestIndex) {}
