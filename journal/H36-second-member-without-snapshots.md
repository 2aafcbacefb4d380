# With two archives, a second member whose snapshots fail keeps joiners out

**Found by** a model-run attempt to break the fix of [the hung second member](H20-hung-second-member.md). **Open.**

**Symptom.** The view has one member, and `takeSnapshot` throws on the second. A healthy third is still a learner after 45 s.

**Cause.** The second stays promotable, and keeps the only free nomination. `Archiver` reports a failed first snapshot only in a provisional generation.

**Untried fix.** Report it on a learner in a view of one too.

**Test.** `DurabilityTest.secondMemberWhoseSnapshotsFailKeepsNoOtherJoinerOut`, which is expected to fail.
