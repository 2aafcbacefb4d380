# O27: a trial took one burst for a flood

**Found by** a model-run attempt to break the rule that [aborts a flooding trial](../swap/H2-echoing-module.md). A correct order module sent 2 MB at its start, and then
8 bytes every 5 ms. At a round trip of 40 ms, 11 of 12 requests were aborted.

**Cause.** The rule compared the number of waiting frames. Small frames behind a shrinking backlog of large ones doubled it.

**Fix.** It compares their cost, as the window does.

**Test.** `TrialBurstTest`. On three real processes at that round trip, the commit before the fix aborted 5 of 6 dry runs. The fixed build aborted none, and
neither did ad1cc13, which has no such rule.

**Limit.** An echo that doubles once per round trip is still small when a trial ends. At 40 ms, one passed its trial. In another run, the group rolled it back 3.9 s after it began.
