# W14: a restart said that no intact view record had answered, although two had

**Found by** a model-run test that damages the directory of a forced member, on real processes.

The forced member's `view` file was deleted, and its segment truncated. The other two directories were intact.

**Cause.** Without its file, a directory recovers the record from its archive. The first snapshot of a forced generation has a record without views, and that was the highest one.
The message assumed that only a founder without other members can have such a record.

**Fix.** The message names the generation and the directory. The decision to wait is right: the forced generation had accepted 396 messages, which a restart from the two older records would have lost without a force.

**Test.** `ForcedRestartTest.restartNamesTheDirectoryThatHasLostEveryViewOfItsForcedGeneration`.
