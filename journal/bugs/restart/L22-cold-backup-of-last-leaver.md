# L22: a backup of the last leaver restarted with a stale member

**Found by** a model-run test of the operator's tools, on real processes.

Four members shut down, and the last one was backed up. Three restarted, and accepted messages. The restored backup and the fourth member
then restarted as a second generation 2, and lost about 170 accepted messages.

**Cause.** [A view of one](L13-last-member.md) restarted with *any* second member, so two restarts intersected only in the restored directory.

**Fix.** The second member is a fixed one, the witness: the last that archived beside the sole voter. It must record the restart.
That alone is not enough, because the witness may miss the first view, and its record then lists only the view of one again. But no restart
is recorded without the sole voter's promise, so a sole voter that lacks that promise is an old copy, and the restart waits.

Waiting for the seeds of every answering member was suggested. That depends on the configuration, which was the gap.

A model-run attempt to break this fix lost messages in two more ways. I had excused a witness that could not write, so that one faulty disk
would not block the restart; once repaired, it knew nothing. Now the restart waits for it, unless it has resigned as the founder. And if all members had
one name, any of them answered for the witness, because a view of one shows no shared name. The departures now decide that.

**Cost.** After a shutdown, a restart needs the last two members. An empty directory with the witness's name suffices. A backup from
before an interrupted restart needs a force.

**What no member can tell apart.** B has left a view of A and B, and A is copied while it runs. In the first run, A loses power. In the second, it
admits C, they accept messages, and A is restored. A and B have the same disks in both, and the first run must restart. Only a seed or
the running group can reveal C.

**Tests.** `LastLeaverTest.backupOfTheLastLeaverDoesNotRestartWithAStaleMember`, and `model/restart.pml` with `LAST_LEAVER`, where the omission of
either rule loses a message.
