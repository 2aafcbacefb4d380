# W17: `archive read --generation` ended early, with exit code 0

**Found by** a model-run test of the operator's tools, on real processes.

One archive member crashed seconds before the others. After the restart, its generation 1 printed the indexes 1 to 184, and its generation 2 began at 300. Both commands exited with 0.

**Cause.** [W11's fix](W11-abandoned-end-of-a-generation.md) used the recovered index to cut a longer archive, but compared the end of the output only with `--to`.

**Fix.** Without `--to`, an output that ends before the recovered index is reported as incomplete. That left [forced restarts](W19-archive-read-after-a-forced-restart.md).

**Failed attempt.** The first test restarted its members on new ports without seeds, so they never met.

**Test.** `ArchiveCommandsTest.failsIfAGenerationEndsBeforeTheRecoveredIndex`.
