# A burst of large messages deadlocks a group with a full directory

**Found by** a model-run test of shared memory. Its script passed on ad1cc13 (one run), so it
is probably a regression from the fix of H4. It was not bisected.

**How it showed.** Five members on three hosts, three of them on a host whose shared memory directory another file had filled. After
each sent 30 messages of 1 MiB, nobody delivered anything until that file was deleted.

**Cause,** from a temporary trace of `NodeLog` in the simulator. A node votes for a slot only when it holds all of the slot's blocks,
and nothing ensures that they fit. The stalled node retained nine blocks of 1 MiB in a log of 14 MiB. It kept refusing a block for
which `isInNextSlot` was true, so `Reserve.NEXT_SLOT` was exhausted too: such a block is slightly larger than a chunk, and takes two.
The node has the majority, so no slot is decided without it, not even a checkpoint, and no block is released. The log's range and its
blocks no longer changed.

**Fix.** Besides [the leader's limit](H40-stopped-follower-fills-memory.md):

| Before | Now |
| --- | --- |
| Blocks entered the log as they arrived, so unordered ones filled it | Another node's block stays in the delegate's buffers until `Lanes.tryHold` needs it for a vote. The log fills in the order of the slots |
| A writer without space dropped its block. Senders repeated their runs, and the copies took more space | Up to 32 MiB of blocks wait in `LaneWriter`. A lane's unordered blocks take at most an eighth of the log |
| A message of 1 MiB took three chunks: two for itself, and one for the small records before the next | A segment can start in the rest of the last chunk, and continue in the chunks after it |
| Four ranges of chunk indexes, for four kinds of record | Eight chunks for the protocol. `LogSpace` divides the others by count |
| The allocator gave up at the first deallocated chunk of a full file system (read from the code) | It also tries the backed chunks after it |

**Test.** `SharedMemoryDeadlockTest.groupAcceptsABurstOfLargeMessagesWithAFullDirectory` failed before the fix. In one run of the script, the group
carried 31 and 40 messages/s after the burst, and then its offered 30.

**Wrong guesses.** The first explanation was that the reserve does not admit the missing block. It does, but has no space left. A
first test with two hosts stalled for seconds, but completed the same burst after further recovery rounds.

**Cost.** A block is decompressed when its slot arrives and no longer before, which adds that time to the vote. This was not measured. A successor pulls the unordered
blocks of other nodes again.
