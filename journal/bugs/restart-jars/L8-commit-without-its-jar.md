# L8: a restart replayed a commit whose jar no archive had

**Found by** a model's reading of the fix of [L20](../archive/L20-aborted-swap-deletes-history.md), and shown in the simulator and on real processes.

Two archives had deferred a jar until the commit, and the leader had waived the third, which lacked it. The power failed after
only the third had written the commit's slot. The restart reported the swap as completed, and then rolled it back.

**Cause.** An archive without the jar [did not report](L8-swap-without-its-jar.md) the slot, but wrote it. A restart replays the longest archive, reported or not.

**Fix.** The archive keeps the slot in its queue until the jar is synced. That replaces the limit on the reported position.

**Rejected on paper.** A restart cannot end the history before such a slot, because a completed swap whose jars are corrupt looks the same.

**Test.** `ArchivedJarTest.restartReplaysNoCommitWhoseJarIsInNoArchive`.

**Cost.** A deferred jar and its commit no longer share a batch. An archive that waits for a jar holds the later slots in memory, and fails
like a slow disk if they exceed its backlog limit.
