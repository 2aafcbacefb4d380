# H13: waiting for a swap in the first view

**Found by** a model-run test of the Java API.

**Symptom.** `swap(...).get()` in the first `onView` never returned.

**Cause.** A request was submitted after `whenJoined`, which needs that callback to return.

**Fix.** It is submitted from just before that callback on, as sends are. It cost nothing, and was the first attempt.

**Test.** `MemberLifecycleTest.firstViewCanWaitForASwap`.
