# Taking over a node

## Problem

A node's delegate shares a process, and so a garbage collector, with an application. It can stop between any two
instructions and resume at any time. Its node's votes count for up to 400 members, so a successor must be the same
acceptor, proposer and writer. Other hosts may stall for 250 ms at most.

| State | If a successor lost it |
| --- | --- |
| The promised round | It votes for a deposed leader, or grants a round twice |
| Undecided slots | A decided slot loses its majority, or a leader proposes twice for one index |
| Blocks, and the end of its lane | One block id names two contents |
| Senders' sequences, held runs, partly ordered blocks | Its node delivers another sequence |
| Slots that wait for the archives, sync reports | It delivers too early, or never |
| The last durable epoch | It never tells an evicted node. I missed this one; a seed found it |
| Executed slots and blocks | A node that paused for 1 s cannot catch up |
| Running silences | A removal takes over 5 s |
| A module's state | An acceptor resumes empty |

## Decision

One commit per turn, when the service stack is idle, holds all of that but the last row. Frames wait for the commit.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Execution state | Saved with every turn that executes a slot: one number per voter and per lane | A periodic checkpoint and re-execution. That crosses epochs, which reset the promise, must skip what was published, and runs in cold code |
| The group's state, which is large | Appended when it changes, or when it alone retains 32 times its size | Part of every checkpoint |
| Module instances | The command that records a term replaces all of them, as a view change does. The successor starts none before | Leaving the node out until the next view. Committees would shrink unnoticed, and the multicast module is needed at once |
| Frames of an earlier term | Accepted: they were committed, so they are only late | Dropped |
| A frame for a former delegate | Any follower has the delegate announce itself. A stalled node addresses all members of the silent nodes | Only announcing: two nodes that lose their delegates together never find each other |
| A slow host | Silence counts only while the observer runs | A timeout that grows with each takeover, which would also delay the justified ones |
| A delegate that leaves | It exits after its removal is durable, and the standby notices as it would a crash | Resigning first, which passes the term around when a whole host leaves |
| Retained blocks | A successor copies only those that it will deliver | Copying all, which takes longer the more another node lags |

## Numbers

The highest latency on any other member, the delegate's own followers included, in the simulator without costs. 6 to 20
members on 1, 2, 3 and 5 hosts, 1,000 messages/s, each host in turn:

| The delegate | Virtual ms |
| --- | --- |
| Is paused for 1 s | 117 to 159 |
| Crashes | 9 to 32 |
| Leaves | 2 to 12 |

With two hosts, a pause first cost 203 ms. The successor pulled the slots that it had missed, but nobody asked for its
vote until the next proposal. Voting for a slot that is pulled from the proposer made that 118 ms.

A follower has never run the node side. In JVMs without `Baton.warmUp`, the takeover and its first turn took 214 and
224 ms of CPU, and 1.0 to 1.6 s of wall time on a saturated machine. `TakeoverWarmUp` rehearses two terms on the heap
before the member joins, which left 14 to 22 ms of CPU.

On real processes: `scenarios/takeovers.json`, 20 members on 5 emulated hosts and 16 cores of a machine whose other cores
were busy, TLS and the archive, 150,000 FIX messages/s of 395 bytes on average, compressed 2.9 times. Every invariant
held. Each cell has two runs of one seed, before and after the change that the next paragraph describes. `max_stall_ms`
includes the successor's host, and subtracts a p99 of 23 to 68 ms.

| Event | Highest latency among the other hosts, ms | `max_stall_ms` |
| --- | --- | --- |
| A delegate is paused | 76, 64 | 331, 212 |
| The leader is paused | 197, 236 | 250.1, 181 |
| A delegate is killed | 72, 90 | 70, 97 |
| The leader is killed | 137, 168 | 106, 135 |
| The leader leaves | 89, 181 | 63, 142 |
| A delegate is paused during a swap | 120, 292 | 209, **315** |
| The leader is killed as a swap commits | 194, 195 | 171, 155 |
| Three of five delegates are paused | 318, 357 | 326, **354** |

So the file still misses its limit. After a pause, detection takes 100 ms and the recovery 5 to 19. The successor then
uses 65 to 85% of a core for at least 300 ms, and has caught up and recorded its term after 70 to 90. At first it also
resent up to 960 runs that were waiting for a multicast instance. Holding them back cut its own host's latency from 242
to 274 ms to 217 to 246 ms, in three pauses of a shorter run each. `-XX:NmethodSweepActivity=0`, which keeps unused
compiled code, changed nothing.

Not tried: a shorter timeout, which ordinary collections of 60 ms would trigger; and letting a node that is catching up
start its new instances at the decision of its term instead of the execution.

A stress run of 9 members with 103 takeovers and 20 swaps in 60 s kept every invariant, and completed every swap.

## What went wrong

**The first run on real processes split the order**, after more than 1,000 seeds had passed. Two archives held different
blocks under one id. The former cache of blocks per host was still active in the runtime. A deposed delegate had put a
block there in a turn whose commit failed, and a second node on that host read it. That is sending before the commit,
through a path that I had not counted as sending. The simulator had even pointed at that cache, with a complaint about
its eviction timer, and I had switched it off there because it was about to be deleted. It is deleted now, and the node
side's only ways out are its log and `NodeNetwork`. Never switch off in the simulator what still runs in production.

**A wrong guess.** A crash on two hosts stalled senders for 382 ms, and I blamed runs that the dead writer had taken.
Repeating those at the takeover changed nothing there. The other node had become a majority by itself, decided slots
alone, and so never sent its votes. The repetition stayed, because such runs are certainly lost, but I did not measure
its gain.

**The standby had no links** at first: the call that publishes them was missing, and no test looked at them.

## Planted bugs

| Bug | Found by | As |
| --- | --- | --- |
| Frames leave before the commit | Random seeds | `total_order` |
| A commit ignores the term | The sweep over a proposal's steps; random seeds needed 307 | `no_deadlock` |
| A successor forgets its promise | A script; 400 random seeds missed it | `total_order` |
| It forgets undecided slots | Random seeds | `virtual_synchrony` |
| It forgets the senders' sequences | Random seeds | `accepted_delivered` |
| It takes waiting slots as durable | A script; archive seeds needed from 9 to 464 | `total_order` |
| It appends to its predecessor's segment | Random seeds | A read of an overwritten entry; rarely `virtual_synchrony` alone |
| It rewrites its lane | Random seeds | `total_order` |
| It resumes module instances | A script that counts their starts | An instance starts twice |
| It does not repeat its own runs | Random seeds | `no_deadlock` |
| A node votes for members that have not acknowledged | Random seeds | `majority_required` |

A forgotten promise splits the order only if the former leader decides a slot and is cut off again before it can say so.

Two more are not in the suite. Delivering the records of a failed commit is harmless. In the sweep, 10 such commits held a slot with messages,
and a trace showed one of them reach the backlog twice. It is a decided slot, and `SlotBacklog` drops the copy that the application has passed. Adding up a node's repeated votes showed in none of the
few hundred seeds that I gave it.

## A seed that never ended

One of 3,000 archive seeds spun in `NodeMemory.tryTakeOver` for half an hour. The probable cause: a simulated crash at a step closes the memory
on the calling thread, after which no publication succeeds. A real `close` waits for the lock. The loop now tests that flag. Without that, `NodeMemoryTest.takeoverEndsIfItsMemoryClosesDuringALostRace` spins.

## Where a takeover's time went

A paused delegate stalled its host for 480 ms, although the standby took over after 100. The simulator, with small costs and 300,000 FIX messages/s on five hosts,
separates the protocol's waits from CPU time. The figures are the longest wait for acceptance, in virtual ms, with one seed.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| The successor gave each lane's route a repair timeout, four times in a row, for blocks that had gone to its predecessor | It pulls a lane at once, until the route has continued it | Pause 140, crash 26 | 119, 14 |
| A paused leader's successor asked nobody for slots, and submitted its term to itself although a standby had taken the lead | It asks the standbys, and submits its term again with each new membership | 143 | 123 |

Asking the standbys alone made that case worse, 154 ms: the node caught up sooner, and then waited for the retry of its term.

On real processes the rest was CPU time:

- **The standby's code was not compiled,** because [the warm-up had starved its compilers](member-jvm.md#the-warm-up-starved-its-compilers). With 20 members on 16 busy cores, the highest latency after a crash fell from
  123 to 226 ms to 100, and after the leader's leave from 233 to about 100 (single runs).
- **Mapping the log took 40 ms of CPU time during the takeover.** No block was decompressed until it ended, probably because starting a thread waits for the lock of the address space. The standby now maps the log beforehand.

The takeover itself, which builds the node's modules and restores them, takes 10 to 12 ms.

### What still stands in the way

One run of `host_faults.json` on an idle 32-core machine, with all of these changes. The p99 without faults was 11 to 16 ms.

| Event | Stall, ms | Release 0.3.0 | Limit |
| --- | --- | --- | --- |
| A delegate is paused | 445 | 450 to 510 | 150 |
| The leader is paused | 284 | 330 to 390 | 150 |
| An archive member is paused | 63 | | 150 |
| A delegate is killed | 97 | 110 to 310 | 50 |
| The leader is killed | 172 | 210 to 450 | 75 |
| The leader leaves | 132 | 130 to 220 | 25 |
| The leader's host is killed in a swap | 158 | 150 to 170 | 100 |
| Ten members rejoin | 65 | 200 to 450 | 50 |

The takeover itself took 9 to 14 ms here too, so the rest is the successor's catch-up. Its node sends nothing until it has executed its own term, which lies behind the whole backlog.
We have not found why that takes 300 ms. With 8 members on 4 hosts and the same rate, a profiled run had a p99 of 169 ms in the second of a delegate's pause, against 392 here. Its successor
caught up within 100 ms, with the protocol thread 80% busy in ordinary work, and one checkpoint was throttled. The next step is a profile of the full scenario.
