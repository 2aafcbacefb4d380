# H59: a force was ignored while too few disks could store the restart

**Found by** a model-labelled reading of `Candidacy`, and then shown in the simulator and on real processes.

In a group of two with one read-only disk, both members answer, and the restart's proposal is never stored by a majority. `force-restart` then never returned.

**Cause.** A force becomes an ordinary restart if enough directories answer, because that loses nothing. Answering does not show that they can write.

**Fix.** If that proposal is not committed within 2 s, the candidate takes a new ballot, and continues as a forced restart.

Forcing at once was rejected: a force that races with the last missing member would then give up the second copy for nothing.

**Cost.** A force on a candidate whose proposal only needs a long copy now ends as a forced restart. It recovers the same index.

**Model.** With `FORCE_ANSWERS`, other disks answer a force that follows a partly stored proposal. If they are a quorum, it keeps every delivered message, also beside a faulty or hung disk.
`BUG_FORCE_WITHOUT_DOWNLOAD` replays only what the candidate has copied so far, and loses one.

**Test.** `FaultyMemberRestartTest.forceEndsARestartThatTooFewDisksCanStore`.
