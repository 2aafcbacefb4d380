# H107: an automatic rollback started a jar that only a removed authority had signed

**Found by** a model that read the fix of [S5](S5-rollback-to-revoked-jar.md), and reproduced in the simulator.

**Symptom.** The authority is replaced without `sign-jars`, and the active module fails. Every node starts the revoked fallback, which no joiner can load.

**Cause.** Each node keeps the fallback's code loaded, and had verified its signature only then.

**Fix.** If a module with a jar becomes active without a pending swap, each node verifies its signatures again before it creates an instance. A failure is a failed load, so the group continues on its founding module, as after [H92](../swap/H92-rollback-to-deleted-jar.md).
Verifying the inactive jars every second was rejected: it costs every member a signature check forever, and leaves a window.

**Test.** `RestartJarTest.automaticRollbackStartsAJarOnlyIfItsSignatureIsStillTrusted`. It has not run on real processes.

**Cost.** An automatic rollback to a jar waits for one signature check on a background thread, while the fixed modules do the work. A rollback to a built-in module does not.

**Left.** A follower that takes over between the two rollbacks finds the module active, and starts its cached code until the second one.
