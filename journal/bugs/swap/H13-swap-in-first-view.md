# H13: waiting for a swap in the first view

**Found by** a model-run test of the Java API.

**Symptom.** `swap(...).get()` in the first `onView` never returned.

**Cause.** A request was submitted after `whenJoined`, which needs that callback to return.

**Fix.** It is submitted from just before that callback on, as sends are. It cost nothing, and was the first attempt.

**Test.** `MemberLifecycleTest.firstViewCanWaitForASwap`.

**Before that view.** A model-run test of the core had three members wait for a swap in `onRestart`. Nothing was accepted for 70 s. `restore`, a replay and a learner's callbacks had the same cycle, and so had the future of
`forceRestart`. Both futures now throw in such a callback. Submitting earlier was rejected on paper: a member enters the view only once most of those callbacks have returned. The other calls do not wait there: sends are refused as
`NOT_JOINED`, and the lifecycle futures were guarded. The tests are `waitForASwapBeforeTheFirstViewThrowsAndTheSwapContinues`, and
`ArchiveTest.waitForAForcedRestartInOnRestartThrowsAndTheRestartContinues`.
