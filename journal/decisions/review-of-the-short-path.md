# A review of the short path

The simulator runs no real threads and no kernel, so a model that wrote none of the code read the changes since f1a4f9b7 for races. All verdicts are model-labelled,
and rest on reading unless they name a run. The review found no way to lose, repeat or reorder a message.

## The defect: a waiting follower counted without a bound

[A vote](one-wake-up.md#acknowledgements) counted every follower whose node thread was in its futex's queue.

| The follower | It counted | Now |
| --- | --- | --- |
| Is stopped or killed by a signal | Until its thread has had a CPU | The same |
| Is in a collection, or suspended by a JVM debugger | Until the wait's timeout of 100 ms, because a thread in a system call does not stop at a safepoint | The same |
| Is frozen in the queue, as we understand cgroup v1 to do since Linux 6.1 | Until its eviction: no timeout runs, and no slot wakes that thread | For 120 ms |
| Has a stuck protocol thread | Until its eviction. Before, a stuck former delegate had not counted | For about 1.1 s |

The host holds the slot either way, so only `majority_required` was broken. A waiting thread now counts only while its heartbeat is at most 120 ms old, and the guarantees say so.
`waitingThreadCountsOnlyUntilItsHeartbeatIsOverdue` failed before the fix. No real freezer was run.

The first fix put the bound into `isWaiting`. `NodeStressTest` would then have passed with any answer of the kernel, so the two are separate methods.
A tighter bound could use the age of an unanswered wake-up. It would bring back the second wake-up on the busiest hosts, and was not built.

## What holds, and why

| Part | The argument | Run |
| --- | --- | --- |
| Open runs | One word decides a run's length. A header that a failed extension has lengthened is cut at the sealed end, and restored before the next offer. Every path that repeats or polls a run closes it first | `OpenRunStressTest`, new: 5 million messages in 3,680 terms on a mapped file. It finds three planted bugs: no compare-and-set, no restored header, no cut |
| Two readers of the log | The delegate writes its wake-up and then reads the callback's word, and the member does the reverse, so one of them sees the other. Records stay queued while they are consumed, under the lock that the protocol thread already took | None of its own |
| Workers in the log | The writer's pin starts at its oldest unfinished record, and binds its own allocator too. Closing waits for a running task. A dead process keeps its pins until its file lock is gone. A block that an exhausted turn does not prefetch is filled before its vote | Without the confirmation record, all of `DelegateTest` passed. `successorHasTheBlockForWhichItsPredecessorVoted` is new, and fails without it |
| The durable point | A report counts only up to the executed slot, and a provisional generation derives none. The handover position is set one event after the state, but the leader plans only on a timer, which cannot fire between the two | None of its own |
| Preallocated segments | A sync marker follows its sync, so no torn write precedes one. The last byte is never overwritten, so a truncation shows in the size | None of its own |
| The state hash | Maps are sorted for it, and no list of the state takes its order from a set whose order differs between JVMs | None of its own |

The stress test's first version passed with all three planted bugs. Its senders outran their credit, and a message that waits for credit extends no run.

## What remains

- Every run was on x86. The order of the ring's plain writes rests on the volatile accesses around them.
- If `LeaderTask` ever planned inside `onState`, it could commit new archives with an old handover position. Nothing but the timer prevents that.
- A delegate whose application lags holds more memory: in `CatchUpTest`'s group, up to 149% of a `retentionBytes` of 4 MiB, against 107% at f1a4f9b7. It levels off within the manual's factor of two.
  We suspect the history's longer read-ahead, and did not check it. Archives are now delegates, so this is their usual case.
