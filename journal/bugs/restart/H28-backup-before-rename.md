# H28: a backup from before a rename blocked the restart

**Found by** a model-run attempt to break the fix of [L1](L1-one-directory-one-member.md), which had caused it.

A member was backed up, renamed, and later restored from that backup. The restart reported "no answer" from it for good.
With default names, a new address is such a rename.

**Cause.** A directory that last ran under another name no longer answered by name. It could as well be an evicted
member's directory at the reused address of a silent member, and the record had nothing to tell the two apart.

**Fix.** A directory keeps its oldest identity, and each view records that for its members. A backup that has it is
that member's own. Otherwise the restart still waits, and now names the directory and the remedy. That includes a last view that release 0.2.0 recorded.

Trusting every configured name needed no new field, but would have brought the loss back for swapped volumes.
The cost is up to 20 bytes for each member of a recorded view.

**Test.** `RestartSetupTest.backupFromBeforeARenameAnswersForItsMember`.
