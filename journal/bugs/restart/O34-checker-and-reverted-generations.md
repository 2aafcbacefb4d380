# O34: the checker took a reverted forced generation for an ancestor

**Found by** the first version of a test of [H57](H57-disk-hangs-after-its-read.md).

A member delivered the first view of a forced restart, and later reverted it. The checker reported that it "got forced generation 445000" where another member "got generation 445001".

**It was a false alarm.** The generation had no message, swap or second member, and the others had stored their own restart, which is the [documented revert](../../../docs/restart.md#forced-restart).
A reverted directory keeps its promise, so the next generation had the higher number.

**Cause.** The checker ordered generations by number alone. That also made it too lenient: the reverted generation exempted the loss of accepted messages.

**Fix.** `RevertedGenerations` finds an unused forced generation that the histories bypass, and removes its callbacks and answers before any check. The next restart is then checked as an
ordinary one from the earlier view. The replay before the forced restart is still compared.

**What remains.** A history does not show a restart that the others stored but never began, so the checker demands only their majority.
It rejects a run in which the reverted member replayed entries that the others did not recover.

**Tests.** `RestartCheckTest.unusedForcedGenerationMayBeReverted`, and seven tests after it with histories that must be rejected.
`ForcedRestartTest.diskThatHangsInTheDeletionOfAnUnusedGenerationAnswersForItsMember` now also runs with the delivered view.
