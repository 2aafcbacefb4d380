# `resolve` answered from a generation that a crash then discarded

**Found by** three model-run tests, independently: of the promises, of the restart and of the clients.

**Symptom.** Four archives crash, one with messages that the others lack. The other three restart. `resolve` says
`NEVER_DELIVERED` before their first view. They crash again, all four restart, and the messages are delivered.
In four reproductions on real processes, up to 13 messages were delivered after that answer.

**Cause.** The slots of a provisional generation need no sync, and `DurabilityGate` took every released state for final.
A restart's record is only a lower bound of the history: the next restart pools the old generation again.

**Fix.** The gate publishes a state as final only from the slot that announces the generation's first view.

All three reports suggested `!state.isProvisional()`. That is one slot too early. The slot with `CommitView` already has an established
state, but `ForcedProgress` reverts a forced restart whose archive lacks the next slot. So the gate tests the state *before* the slot.

**Cost.** After a restart, `resolve` says `PENDING` until the first view. Nobody can send before that.

**Test.** `FinalAnswerTest.resolutionHoldsIfTheRestartIsRepeatedWithALongerArchive`. The checker had the right rule, but the simulator
called `resolve` only once a member had joined.
