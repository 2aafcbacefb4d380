# S1: swaps used other credentials than TLS

**Found by** model-run tests of the Java API and of the operator's tools.

**Symptom.** During a half-finished renewal, an operator of a removed authority completed a swap, and a valid one could not.

**Cause.** The module loader had its own `ReloadingCredentials`, which it read only at a swap. While the files were invalid, its
"previous" credentials were those of the last swap, however long ago.

**Fix.** The loader gets the instance of the transport, which reloads every second. It can no longer create one itself.
The fix cost nothing, and was the first attempt.

**Test.** `OperatorCertificateTest.removedAuthorityStaysRemovedDuringALaterRenewal`.
