# W42: a forced restart restored an earlier generation beyond its end

**Found by** a model that read `RestartStatusTable.findHistory`, and reproduced in the simulator.

**Symptom.** Generation 2 recovered index 126 without one archive, which had entries up to 139 that were never durable. All snapshots of generation 2 were lost, and a force used that archive.
It reported the recovered index 139, although the delivered messages 127 to 139 were gone. The messages that it restored there had been resolved as never delivered.

**Cause.** The fallback to an earlier generation took its longest archive, although the view record said where that generation had ended.

**Fix.** `findHistory` cuts the extents of each generation before that of the last view at its end in the lineage, and the candidate replays no further than the pooled end. It works at level 2.
An unforced restart never falls back, so no quorum changes.

**Test.** `AbandonedGenerationTest.forceThatFallsBackRestoresNothingBeyondTheEndOfThatGeneration`. On real processes, a second force recovered 536 after a first one of 283 without the fix, and the same index with it, in one run each.

**Cost.** A snapshot beyond the end, which only an earlier force leaves, no longer serves a force. The operator can still empty the later directories.

**Left.** No cut is possible if no answering directory knows the later generation. A restart at level 1 records no end slot, so its predecessor is not cut either.
