# H57: a disk that hung after its member had read it blocked the restart

**Found by** a model-run test of the operator's tools, on real processes.

The member with the longest archive started first, and then its disk hung. The others waited for good, and `status` said that they had not stored the restart.

**Cause.** The timeout of 30 s covered only the first read. The member kept listing its files, so the history ended with slots that only it had, and the others repeated that download for ever.

**Fix.** `DiskWatchdog` times every task of a restart on the directory: the first read, each export and each import. While one has made no progress for 30 s, the member
answers like a directory whose first read hangs. It lists no files but its end marks, and counts as the one faulty directory. The candidate sees a shorter history, and checks the quorum again under a new ballot.

Terminating the member was rejected: the hung call keeps the directory locked, so no successor could answer, and a group of three needs that answer.

**The same mistake elsewhere.** If an export failed, and the archive could not even be listed again, the member also kept its inventory. It now rejoins, and reads the directory again.
The same test also found a candidate that hung while it copied its own unsynced entries, which the timeout of imports covers. The replay and the records have timeouts of their own.

The deletion of an unused forced generation had none, and its member stayed silent. After 30 s it now answers like a member whose first read hangs.
It must hide its record too, whose forced generation would outrank the others' and make them wait. A deletion that fails is [H67](H67-failed-deletion-of-a-forced-generation.md).
The first version of that test let the forced view be delivered, and the checker rejected it. That was [O34](O34-checker-and-reverted-generations.md).

**Model.** The first fix left `model/restart.pml` unchanged, on the argument that its faulty disk covers a hung one. It does not: another disk can hang in each restart,
several can at once, and each returns with its state and without the promise. `UNREADABLE` adds that, and finds no violation. It finds a loss if a hung disk counts as intact,
or as a holder of the proposal. A further row shows the cost: a hung disk beside an old copy loses a message. With two hung former archives, a restart waits although every member has answered.

The simulator missed this because exports ran on the background executor, which a hung disk does not stop. They now run on the disk executor.

**Cost.** As for [hung reads](H5-faulty-archives-block-restart.md#hung-reads): the hung disk uses up the one fault that a restart tolerates.

**Tests.** `FaultyMemberRestartTest.longestArchiveWhoseDiskHangsAfterItsReadAnswersForItsMember`, and
`ForcedRestartTest.diskThatHangsInTheDeletionOfAnUnusedGenerationAnswersForItsMember`.
