# W41: one wrong clock ended a module's probation

**Found by** a model that tested 0.4.0's operator procedures, on real processes.

**Symptom.** The leader's clock is 70 s behind. After a swap it pauses, and the module then adds 60 ms. It is never rolled back.

**Cause.** The trial's end was the leader's wall clock, which every other node subtracted from its own. `ModuleFaultPolicy` measured the hour between two failures in the same way.

**Fix.** Both write and compare `GroupClock.estimateMicros`: the last executed group time, plus the monotonic time since. At level 1 there is no group time, and the wall clock remains.
The other readers of the wall clock in the core only measure latencies, or are the signature's expiry (O55).

**Test.** `ModuleComparisonTest.slowClockOfTheFormerLeaderDoesNotEndAProbation`. The hour of the failures has no test with a wrong clock.
