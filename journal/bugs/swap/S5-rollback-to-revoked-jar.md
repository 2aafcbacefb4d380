# S5: a rollback activated a jar that only a removed authority had signed

**Found by** a model that tested 0.4.0 as an operator.

**Symptom.** The authority is replaced without `sign-jars`. `baton rollback` exits with 0, and every later joiner ends as `FAILED`.

**Cause.** A jar's signature was verified when its code was loaded, and running members keep the code of a rollback's target. A swap's request names its jars, and so signs them anew. A rollback's names none.

**Fix.** Each member verifies the signatures of the target's jars when it authorizes a rollback. The rollback aborts, and its reason names `baton sign-jars`.

An automatic rollback has no phase in which members could refuse: see [H107](H107-automatic-rollback-to-revoked-jar.md).

**Test.** `JarSwapTest.rollbackActivatesAJarOfAReplacedAuthorityOnlyOnceItIsSignedAgain`. The test of the joiner had used this very rollback to reach its state. It now rolls back before the removal.
