# One slot exceeded every disk, and the archive members replaced each other for good

**Found by** a model-run restoration of a test to its former disk size.

**Symptom.** Six members have disks of 700 kB. Their snapshots fail for 15 s, and then work again. From then on, two sets of archive members replace each other every
1.1 s, and nothing is accepted.

**Cause,** from a temporary trace of the free space. The messages that had queued during the stall were ordered in one slot of 674 kB. An archive stores a slot as a whole, and
only durable slots can be freed, so each new archive member stalled on it. No message was larger than 4 kB.

The replacements were only an effect.

**Fix.** Each archiving member reports an eighth of its free space, and the leader closes a slot at the median. One small disk among several therefore limits nothing. From
128 MiB of free space on, the general limit of 16 MiB is the lower one.

**What remains.** A slot has at least one block, and the reports are up to 200 ms old. A disk below the documented minimum, or most disks shrinking at once, can
still stop the group until they have space. The replacements continue meanwhile.

**Test.** `DurabilityTest.segmentsLeaveRoomForTheSnapshotThatFreesThem(6, false, 1)`, which was expected to fail.
