# W31: a command through a lagging member undid a completed swap

**Found by** a model that tested 0.4.0's composition, on real processes.

**Symptom.** `baton swap raft` completes. `baton swap --jar audit.jar`, which names only an interceptor, contacts a lagging member, and installs `sequencer+audit`.

**Cause.** The command copies the modules that it does not name from one member's status, and the request did not say so.

**Fix.** `SwapRequest.withExpectedModules` names them. From level 3 the proposal has their digests, and the slot that starts the swap rejects it if one is not active.
At level 2 the contacted member passes a barrier, and then compares. See [the decision](../../decisions/expected-modules.md).

**The same mistake elsewhere.** Two overlapping commands undid each other, which the manual admitted. And an automatic rollback during such a swap was undone by its commit,
because only a swap to exactly the failed spec was aborted. The expectation covers both. `rollback` reads its target in the slot, and `sign-jars` only submits dry runs.

**Tests.** `SwapRequestTest.requestThroughALaggingMemberDoesNotUndoASwap` (levels 2 and 3) and `OwnServiceTest.automaticRollbackAbortsASwapThatExpectsTheFailedModule` fail without the comparison.
`ModuleNamesTest` checks which modules a command expects.

**Cost.** The operator repeats a rejected command. At level 2 such a request takes 250 ms longer, and a swap or rollback that commits between the member's check and the request's commit can still be undone.

**Left.** `--remove NAME` through a lagging member may say that no such component is active. That changes nothing.

A contacted member of 0.4.0 drops the expected modules, so a command through it can still undo a swap. A model that tested the fix showed that.
