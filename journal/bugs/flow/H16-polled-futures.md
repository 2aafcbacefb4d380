# H16: polling `whenTerminated()` filled the heap

**Found by** a model-run test of the clients.

**Symptom.** A send loop that tested `whenTerminated().isDone()` kept 122 bytes for each call, and failed after 20 s.

**Cause.** Each call returned a new copy, which the source future retains until it completes. So did `leave`, and `whenJoined`
before the first view.

**Fix.** All callers get one `SharedFuture`, which none of them can complete or cancel. Its timeouts return a copy. At first,
the source retained those copies too. They now use `anyOf`, the only stage that the JDK unlinks when another input completes.

**Rejected.** Holding the copies weakly. `anyOf` and `allOf` do not refer to their inputs, so a collected copy would never
complete them.

**Cost.** `cancel` on these futures has no effect, and a caller must use the result of `orTimeout`.

**Test.** `MemberLifecycleTest.pollingAFutureRetainsNothingAndNoCallerCompletesItForAnother`.
