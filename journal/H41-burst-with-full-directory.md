# A burst of large messages deadlocks a group with a full directory

**Open.** Found by a model-run test of shared memory, too late for a safe change. Its script passed on ad1cc13 (one run), so it
is probably a regression from the fix of H4. It was not bisected.

**How it showed.** Five members on three hosts, three of them on a host whose shared memory directory another file had filled. After
each sent 30 messages of 1 MiB, nobody delivered anything until that file was deleted.

**Cause,** from a temporary trace of `NodeLog` in the simulator. A node votes for a slot only when it holds all of the slot's blocks,
and nothing ensures that they fit. The stalled node retained nine blocks of 1 MiB in a log of 14 MiB. It kept refusing a block for
which `isInNextSlot` was true, so `Reserve.NEXT_SLOT` was exhausted too: such a block is slightly larger than a chunk, and takes two.
The node has the majority, so no slot is decided without it, not even a checkpoint, and no block is released. The log's range and its
blocks no longer changed.

**Test.** `SharedMemoryDeadlockTest.groupAcceptsABurstOfLargeMessagesWithAFullDirectory`, marked `@ExpectedToFail`. It passes with a
free directory, with one message per member, and if the directory is freed after 15 s of the stall.

**Wrong guesses.** The first explanation was that the reserve does not admit the missing block. It does, but has no space left. A
first test with two hosts stalled for seconds, but completed the same burst after further recovery rounds.

**Fix to try (untested).** In a shortage, discard other nodes' blocks that the next slot does not need and that this node has not
voted for, instead of relocating them; repair fetches them again. Also limit the new blocks of a slot, counted in uncompressed chunks,
to what `Reserve.NEXT_SLOT` holds, and let a recovery round shorten an undecided slot that exceeds it. Discarding must not revoke a
held position that another node relies on, so check it in the model first. A larger reserve only moves the threshold.
