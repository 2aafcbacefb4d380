# The status listed a departure that a restart then changed

**Found by** a model-run test of the core.

**Symptom.** The disks have room for a view record, but for no message. A member sends and crashes. `getStatus().departures()` gives its last delivered sequence as 740, and after a restart as 0.

**Cause.** The list came from the executed state.

**Fix.** It comes from `FinalState`, like the swap outcomes. `baton evict` reads that list, so it now confirms an eviction only once that is durable.

**A wrong decision.** The review in [final-answers.md](../../decisions/final-answers.md) had seen this path, and left it as "current knowledge", because a simulator check used the
executed list. But `lastSequence` is documented as a fact about delivery. The simulator now has its own accessor.

**Test.** `FinalAnswerTest.departureIsListedOnlyOnceItsMessagesAreDurable`.
