# `history` showed a swap that a restart then undid

**Found by** model-run tests of the restart and of the operator's tools.

**Symptom.** With full disks, `baton swap` ends with "unknown; see `baton history`". `history` says "completed". After a power loss, the swap is gone.

**Cause.** Only the requester's future and the callbacks waited for the archives. `StatusPublisher` copied the modules and the history from the executed state.

**Fix.** `FinalState` holds what has passed the `DurabilityGate`, and is the status's only source of modules and outcomes. The gate
updates it before it queues the slot's callbacks, so it is also current in `onSwap` on a member that the same slot removes.

A swap that has started but has no durable outcome is listed as `PREPARING`. Leaving it out would tell the operator that the request was lost.
A joiner cannot tell which records of its first state are durable, so it lists none until its admission is, and `history` exits with 1 there.

**Cost.** While the archives stall, `status` names the modules that a restart would run. `baton stack` shows the bound ones.

**Test.** `FinalAnswerTest.swapIsPreparingUntilItsOutcomeIsDurable`.
