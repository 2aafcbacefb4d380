# H30: a disk that hung at the start blocked the restart

**Found by** a model-run attempt to break the fix of [H5](H5-one-member-blocks-restart.md).

Writes and syncs blocked on one of three members. It logged nothing, and the others waited for it.

**Cause.** A starting member syncs its directory before it reads it, and answers only after the read.

**Fix.** After 5 s, it logs the hung sync, reads the directory without changing it, and answers as a damaged one.

My first plan was to answer like an empty directory. That would let a slow sync after a power loss hide the
only complete archive, and one old copy elsewhere would then lose messages. A disk whose *reads* hang has [a longer timeout](H5-faulty-archives-block-restart.md).

**Test.** `RestartSetupTest.memberWhoseSyncsHangAnswers`.
