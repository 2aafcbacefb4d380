# A reader knows what is durable (W20, W21, L6)

**Problem.** `archive read` printed whatever a directory held. A model-written script hung four of five disks, and restarted the group without the fifth directory.
That one then printed 45 messages that nobody had accepted, at indexes that the group had reused (W20). For some files of 0.2.0, the reader guessed that they were the
group's (L6). On a former archive, a poll printed nothing and exited with 0, for ever (W21).

## Where the mark goes

| Option | Verdict |
| --- | --- |
| A synced file, like `end` | A second sync for each batch |
| An unsynced file | It needs replacing as it grows, a power loss can empty it, and a copy of the segments lacks it |
| A field of `SYNCED` | An idle archive would append a second `SYNCED`. That record proves that everything before it was synced, so a torn first one would count as corruption |
| A field of each entry | Nothing carries the last one of an idle group |
| **A record of its own in the segment** | One more unsynced write of 32 bytes for each batch. Needs format 5 |

The header's checksum covers its offset and file name, so the reader finds the last mark by searching backwards from the end, with the search that looks for a sync proof.
That reads one batch, not the segment, and works behind a corrupt record. A leaver waits for its last mark. The only member of a group used to terminate without asking its archive, and now takes the same path.

## Files without marks

Entries store no sync reports, so the proofs are the snapshots, the index in the view record, and the end of a generation in the lineage.
On the fixtures of killed groups that confirms 78 of 138 messages (0.1.0), 120 of 129 (0.2.0) and 123 of 129 (0.3.0), and none where the only snapshot is the first.
The first restart under this release confirms the rest.

A first draft let marks and snapshots count in every generation. That is wrong after a force or a return to a backup, which reuse even durable indexes. Once
the record has a later committed view, only its end index counts.

The guess for 0.2.0 existed because hiding an archive of unknown senders would have hidden the true history of large groups. Now there is a third answer, unconfirmed.
`hasUnverifiedFiles` and `descendsFrom` served only that guess. The stored field stays, unread.

## Whether a directory still archives

The view record was the first idea. It is stale in just the cases that matter: a crashed, evicted or cut-off member, or a failed disk. A heartbeat needs a wall clock.
So the member holds a lock on a second byte of `lock` while its archive is open, works and has a majority. The kernel releases it with the process. A paused process keeps it.

The exit code follows `read`: the remaining messages come with 0 and a warning, and only an empty poll gives 3. Failing at once would have broken each dump of a backup.
A dump of a crashed directory omits the unconfirmed end with a warning, and not with an error: that directory never promised to have every accepted message.

## Tests

`ArchivedMessagesTest`, `ExpiredDepartureTest.filesOfUnknownMembersAreUnconfirmed`, `ArchiveCommandsTest.pollFailsOnceTheArchiveRoleHasMoved` and `ReleaseDataDirectoryTest`.
