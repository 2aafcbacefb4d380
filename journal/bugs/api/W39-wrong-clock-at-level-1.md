# W39: after `upgrade finalize`, one wrong clock of three set the group time

**Found by** a model that tested 0.4.0's operator procedures, on real processes.

**Symptom.** A host whose clock is a day ahead is upgraded first, and leads while the others run the build of level 1. From the finalize on, every timestamp is a day ahead, and takes ten days to return.

**Cause.** The leader read its `GroupClock` at level 1 too, and the codec then removed the value from the slot. Heartbeats of level 1 have no clock, so the first reading took the leader's own.
Readings never decrease, and that private value was proposed as soon as the level allowed.

**Fix.** No reading below level 2. By the finalize, every member sends its clock.

**Not changed.** A leader without any sample still starts the time from its own clock if a message needs one. After a finalize, that needs a new leader within the 100 ms before the first checkpoint.

**Test.** `GroupTimeTest.wrongClockAtLevel1HasNoEffectOnLevel2`. Simulated members of an earlier level still send their clocks, so its leader is alone at first.
