# The second member was evicted during its own snapshot

**Found by** a model-run test of the nodes.

**How it showed.** The founder sent 5 MB/s. The second member needed 25 s in `takeSnapshot` for its archive, and was evicted at each attempt with
"it receives nothing from the archives".

**Cause.** The second member archives while it is a learner. Once it had dropped slots, `LearnerPolicy` required a consumed message every 10 s.
Unlike the rule for voters, that one ignored the snapshot delay.

**Fix.** A growing snapshot delay is progress for a learner too. It stops growing after 60 s, so a hung callback still evicts.

**Test.** `StalledJoinerTest.secondMemberThatDropsSlotsDuringItsSlowSnapshotJoins`. Its first version passed without the fix, because a simulated snapshot is
available before its time has passed. The slow call now throws, and the next one succeeds.
