# O27: a trial took one burst for a flood

**Found by** a model-run attempt to break the rule that [aborts a flooding trial](H2-echoing-module.md). A correct order module sent 2 MB at its start, and then
8 bytes every 5 ms. At a round trip of 40 ms, 11 of 12 requests were aborted.

**Cause.** The rule compared the number of waiting frames. Small frames behind a shrinking backlog of large ones doubled it.

**Fix.** It compares their cost, as the window does.

**Test.** `TrialBurstTest`.
