# H92: an automatic rollback to a deleted jar stopped the group

**Found by** a model that tested 0.4.0's composition, on real processes.

**Symptom.** The operator deletes a jar, restarts, and swaps in its successor. When that fails, no send is accepted and no member is removed until an operator swaps.

**Cause.** The fallback was installed as a started module, so every archive waited for its jar. Its load never failed, because a module of another kind awaited the same jar since the restart.

**Fix.** From level 3, `Installation.fallbackAwaitsStart` marks a fallback with a jar that has not run in this generation. A rollback installs it as awaiting its start, so no archive waits for it.
At any level, a member waits for a missing jar only for the kinds that have not run since the restart. So the load fails, and the group continues on its founding module.

**The same mistake elsewhere.** The failing module may also have been installed before the restart. The mark is set in both cases.

**Test.** `RestartJarTest.automaticRollbackToADeletedJarEndsOnTheFoundingModule`: its three cases timed out without the fix.

**Cost.** At level 2 the archives still stop until the load has failed. A member that joins between the two rollbacks waits for the jar, which can leave the group on its fixed modules until an operator swaps.
