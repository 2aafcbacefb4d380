# H67: a failed deletion of a forced generation ended the member

**Found by** a model-run review of the fix of [H57](H57-disk-hangs-after-its-read.md), and reproduced in the simulator.

A member had forced a restart that was never used, and the others had restarted on their own. Its disk failed while it deleted the forced generation.
It ended as `FAILED`, and the others waited for its answer.

**Cause.** Only a deletion that hung made the member answer as a faulty directory. The same mistake was in the first read, which deletes the files of an interrupted forced restart.

**Fix.** After an I/O error in either deletion, the member answers without its files and its record, as after a hang. It repeats the deletion every 3 s, and rejoins once
that succeeds. Each attempt first syncs the directory, because a power loss could otherwise undo the deletion of the end mark and keep a later one. Missing permissions still end the member.

A member whose read error hides whether its forced restart took effect still ends as `FAILED`. That generation may have messages, so its answer could let the others form a second group.

**Model.** Unchanged: the answer is that of `UNREADABLE` in `model/restart.pml`.

**Cost.** The failing disk uses up the one fault that a restart tolerates.

**Tests.** `ForcedRestartTest.diskThatFailsInTheDeletionOfAnUnusedGenerationAnswersForItsMember`, and
`diskThatFailsInTheDeletionOfAnInterruptedGenerationAnswersForItsMember`.
