# W19: after a forced restart, `archive read --generation` still ended early with exit code 0

**Found by** a model-run attempt to break the fix of [W17](W17-archive-read-ends-early.md), on real processes. The restart had recovered index 299, and one member's generation ended at 186.

**Cause.** A forced restart stored no recovered index, because that index also cuts the output, and the messages that it gave up must stay readable.

**Wrong guess.** W17's fix relied on the warning for that case. A complete archive prints the same one.

**Fix.** The lineage stores those indexes in a second map, which is only a lower bound for the output.

**Cost.** An appended field of the view record, so no format version changes. The build before it wrote the fixtures `ae979b0f`. Earlier forced restarts have no index.

**Test.** The forced case of `ArchiveCommandsTest.failsIfAGenerationEndsBeforeTheRecoveredIndex` fails without the fix.
