# L29: a hung disk counted as an answer

**Found by** a model-labelled reading of [the fix of H5](H5-faulty-archives-block-restart.md), which named this cost. `HungDiskRestartTest` then reproduced it.

Of three archives, C lagged, B was restored from an old copy, and A's disk hung. After 30 s, A answered without its files, and B and C
restarted without the messages that A and B had accepted.

**Cause.** A restart tolerates one faulty directory. A hung disk is not faulty: its files are intact, and only late. Counting it used up the margin that the old copy needed.

**Fix.** A member sends no status while its disk hangs, so it is one of the silent members, and no new state exists. That removed the answers
without files from three code paths: the first read, a copy, and the deletion of a forced generation. The member logs why it is silent, and each wait names the force.

**Cost.** With up to three archives, one hung disk needs an operator again: a repair, an empty directory, or a force. Larger sets no longer wait 30 s for it.

| Rejected | Why |
| --- | --- |
| A flag in the status, so that the wait names the hung disk | Every rule that reads a status would need to know it. The member's own log names the cause |
| Silence also while the view record's write takes over 5 s | That member has listed its files, so an old copy hides nothing. A slow disk would drop out at each step of the restart, and reset it |
| Silence after an I/O error | That is damage, which is the one tolerated fault. It does not pass by waiting |

**Tests.** `HungDiskRestartTest`, and `model/restart.pml` with `HUNG`, where `BUG_HUNG_DISK_ANSWERS` loses a message.
