# O36: a swap to `direct` completed with 36 members

**Found by** a model-run test of the core, on real processes. It saw no harm with 36 and 45 members.

**Cause.** `docs/modules.md` said that the modules "accept" a number of members, which reads as if a larger group were refused.
The SPI defines `maxGroupSize` as the largest group that the algorithm suits, and only the simulator and the scenario planner read it.

**Fix.** The code is unchanged. The page and the Javadoc now say that members do not enforce the number.

A check at the swap was considered and rejected. A group can outgrow the number through joins, so the check would not establish the limit.
It would also abort requests that succeed in 0.2.0: a swap back to the previous module by name, and a parameter change of the running one.
A module that states 400, as the example does, could not be deployed while a replacement makes the group 401.

**Test.** `SwapRequestTest.groupAboveTheRecommendedSizeOfAModuleCanRollBackToIt` records the behaviour, so it also passed before.
