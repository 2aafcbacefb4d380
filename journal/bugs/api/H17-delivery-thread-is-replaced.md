# H17: the delivery thread was replaced

**Found by** a model-run test of the Java API.

**Symptom.** Applications with state in a confined `Arena` all failed after 10 s without a majority. `onTerminated` also ran on
another thread after a plain leave.

**Cause.** The executor ended its idle thread after 10 s, and after 1 ms from the shutdown on, which precedes `onTerminated`.

**Fix.** The thread has no idle timeout until `whenTerminated` completes. It cost nothing, and was the first attempt.

**Test.** `MemberLifecycleTest.oneThreadRunsEveryCallbackDespiteALongTimeWithoutAMajority`.
