# L19: a restart undoes a swap that a view of one completed (open)

**Found by** a model-run attempt to break the fix of [L13](L13-last-member.md).

The last member completed a swap, and its segment was then truncated. The unforced restart had no swap. No message was lost.

**Cause.** A shrunk group refuses only sends, and the end mark holds only a message index.

**Not fixed.** The mark should hold the slot, and a shrunk group should refuse swaps too. Neither was tried, for lack of time.

**Test.** `SoleVoterTest.restartWaitsIfTheOnlyArchiveHasLostACompletedSwap` is expected to fail.
