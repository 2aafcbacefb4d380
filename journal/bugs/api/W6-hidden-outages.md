# Monitoring hid outages

**Found by** model-run tests of the restart and of the operator's tools.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `status` exited with 0 and said "memory only" while a restart waited for its first view | A provisional generation has a majority, releases its slots, and has no archive members | It is a stall with its own cause, from its start. `status` names the restart | `StallReportTest.restartWithoutAFirstViewIsAStall` |
| Later, it said "has not joined a group" while the first snapshot was restored. A full run of the reproduction scripts found that | The command inferred the replay from the modules, and a founding snapshot has no final ones | The status names the restart that is being replayed | `StallReportTest.statusNamesTheRestartDuringTheRestoreOfTheFirstSnapshot` |
| One joiner cleared `BatonGroupStalled` | A member measured no stall before its first durable slot, which is what the stall withholds | It measures from its admission, and takes the other members' waits in full | `StallReportTest.joinerReportsTheStallThatKeepsItOutOfTheView` |
| `status` and `history` exited with 0 when their output was lost | `PrintWriter` swallows errors | Commands that only report exit with 2 | `AdminCommandsTest.reportsFailIfTheirOutputIsLost` |

Measuring from the admission alone would clear the alert for 5 s at each join, and restart its 15 s.

`swap`, `send` and `evict` keep the exit code of their outcome when their output is lost. A failure there would make a script repeat the operation.

**The reproduction script for a full disk** needs a snapshot that does not fit, or the archive [now continues](../archive/H63-segment-fills-the-disk.md). Leaving 0 bytes is too weak: a failed
segment write raised an alert before the fix too. With 512 KiB free and snapshots of 1 MiB, a model-run check saw no alert on ad1cc13, and one on ae979b0f, in one run each.
