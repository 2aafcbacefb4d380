# H54: a group of one rejected the signatures that its second member needed

**Found by** a model-run attempt to break the fix of [L19](../restart/L19-swap-in-view-of-one.md), which had caused it. After a rotation without `sign-jars`, one of two members
was restarted, and could not verify the jar. `sign-jars` was then rejected until a second member had joined.

**Cause.** A group that has shrunk to one member rejected every request, and `sign-jars` consists of dry runs.

**Fix.** It runs dry runs. They change no module, so an old copy of its archive can lose only the record and the signature.

**Test.** `RestartJarTest.groupThatHasShrunkToOneMemberValidatesADryRun`.
