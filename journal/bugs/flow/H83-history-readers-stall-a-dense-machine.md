# H83: deliveries stop on a dense machine once most members read the history

**Found by** a run of [`one_machine_400.json`](../../decisions/dense-machines.md), which delivered nothing from second 52 on. Its logs were lost, so we know only that the symptoms below match it.
The displayed rate is the median member's, so 0 means that over half of the members consumed nothing.

## Reproduction

Single runs of that file's workload on a shared machine, with 300,000 FIX messages/s offered (394 B, compressed 3.0 times). The members formed on 16 CPUs, and were then confined. `baton.membersPerCore` was 13.

| Members, hosts, CPUs | Log | Result |
| --- | --- | --- |
| 96, 8, 6 | 256 MiB | No stall: 83,000/s through six swaps and the leader's crash. Nobody read the history |
| 100, 5, 5 | 64 MiB, by a changed constant | **0/s for 8 s,** and under 11,000/s for 4 s more. 13 members logged "no member that may hold them answers". Later one host saw a crash's removal after over 5 s |
| The same, with both fixes and the [longer interval](../../decisions/slot-rate.md) | 64 MiB | No stall, with 13% steal time or more: 5,000 to 42,000/s in the first 20 s, and 13,000 to 68,000/s in the next 29, through six swaps and the leader's crash. Nobody read the history. The invariants were not checked |
| The file itself on 32 idle CPUs, with both fixes | 256 MiB | No stall: 231,000/s, and at least 122,000/s in every 2 s. Every invariant held, and nobody was evicted |

In the second run, 98 of 99 members read the history at some time. In the stall, the followers' protocol threads took 2.24 of 4.9 cores, and their callbacks 0.23.

## Causes

**Polls starved the callbacks.** A member with a gap polled its node's cache every 10 ms, on its protocol thread. The followers' protocol threads ran 98 times a second each, for 240 µs. They have nice 0, and callbacks nice 9.
So each member that fell behind took CPU time from the callbacks of the others, which then fell behind too. The sources' answers missed their timeout of a second.
The interval is now 10 ms for each member of a core, up to 240 ms. This poll is younger than the first run, in which each member asked its proxy over TLS instead.

**A slow source completed no download.** We found this in the code, and the runs above did not reach it. A source refused a reader only while three others had asked within 240 ms, but a waiting reader asks as rarely as every 500 ms.
Its queue of 16 reads then outlasted the timeout of 5 s, so every read ran for a reader that had given up, and the retries kept the queue full. `ExportBudget` now refuses a reader while three reads are pending, or one has been for a second.

| Downloads in 30 s by 50 readers, in virtual time, with reads of | 300 ms | 500 ms | 1.5 s | 2 s |
| --- | --- | --- | --- | --- |
| Before | 100 | 0 | 0 | 0 |
| After | 100 | 60 | 20 | 10 |

**Tests.** `ExportBudgetTest`, and `LogOverrunTest.overrunMemberThatSharesItsCoreRarelyWakesAndCatchesUp`. Each fails without its fix.
In `DenseHostTest`, twelve members share each simulated core, and most fall back to the history. It also passed with the former polls, at a rate that was about a tenth lower, because the simulator has no thread priorities.

## Wrong guess

That the pace outruns most members, because it excuses the lag of whoever is in the slowest third at the moment. With 400 equal consumers that ran in random bursts of up to a second, `Pace` left the median member at most 0.3 s behind in 60 s,
and the slowest up to 8 s. In the simulator, 24 members with equally noisy callbacks kept delivering.

## Open

The pace still leaves the slowest third behind when all members share the same cores, although that frees no CPU time. The leader cannot tell them from slow applications, for which the guarantees promise that nobody waits.
We did not find out why nearly all members were overrun within the first 3 s of the second run. No real run since the fixes is known to have had most members read the history.
