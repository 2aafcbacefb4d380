# H38: `swap(null)` terminated the member

**Found by** a model-run test of the fix of H26, which had covered only the nulls inside a request.

**Cause.** The request was first read on the protocol thread, where any exception terminates the member.

**Fix.** `swap` throws on the caller's thread. It cost nothing, and was the first attempt.

**Test.** `MemberLifecycleTest.nullSwapRequestFailsOnlyItsCall`.
