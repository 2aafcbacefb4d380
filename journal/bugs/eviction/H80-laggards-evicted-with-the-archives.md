# H80: the loss of the archives evicted running members

**Found by** a model that tested 0.4.0 on 40 machines. 17 hosts were killed, with all archives that had the last minute. 60 running members that lagged by 5 to 31 s were evicted, and the reason said only "it lags by".

**Cause.** Only the archives kept what the log had overrun, even on a host that had received it. The reason named the symptom: a member that waits for the history consumes nothing.

**Fix.** With the [spool](../../decisions/spool.md), a host needs no archive for what its node has executed. For what it has skipped, a member asks the delegates of all nodes once every archive has denied having the slot.
They serve their spools, and the slots that they retain but have not written yet. From level 3, the reason of an eviction says when the member was waiting for the history.

**Tests.** In `LostGapTest`, `membersWithAGapOutliveTheLossOfAMinority` was the expected failure, and now passes with a spool. `memberReadsItsGapFromTheSpoolOfAnotherNodeOnceTheArchivesAreGone` and
`evictionNamesAHistoryThatDoesNotArrive` are new.

**What went wrong.** The first version served only the files. The member read all of its gap but the last slot, which the holder had not written yet, and was evicted for that one.

We rejected asking the spools after any failure. Right after a crash, each dead delegate would cost a second, while a surviving archive might have the slot.

**What remains.** If a node has skipped, and no other node lagged at that time, no survivor has the gap as a slot of the history. The repair tails may still have the blocks of its last 1.5 s, and do not serve them to members.
Those members are evicted, with the reason "no member retains its next message". `memberWhoseNodeHasSkippedOutlivesTheLossOfAMinority` is that expected failure. Preventing it takes a copy of every gap on a majority of the hosts.
