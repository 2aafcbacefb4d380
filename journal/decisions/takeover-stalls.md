# The stalls at a takeover, a failover and a leave

## Problem

`host_faults.json` missed all but one of its limits, and [the last attempt](takeover.md#what-still-stands-in-the-way) could not explain 300 ms of a delegate's pause.
We traced real processes before any change. A temporary patch recorded each turn, repair request, resend and command with the machine's clock, and the highest latency of each 10 ms on each member.
The traces ran with 20 or 25 members on 5 hosts, at 200,000 FIX messages/s of 395 bytes, on 16 cores of a busy machine and without an AOT cache. The p99 without faults was 18 to 35 ms.

## What the traces showed

| Wait | Size | Change |
| --- | --- | --- |
| A source refused to repair a block that it had sent to the node, because that copy might be in transit. It had gone to the former delegate | One to three repair timeouts, 26 to 45 ms | Copies from before a node's new term count as lost |
| A successor sent its members' runs only after it had executed its own term, behind the whole backlog | 80 ms | It sends them to a coordinator's lane until then, which needs no multicast module |
| A successor pulled 8 to 16 blocks of a lane per round trip, and its long turns made that 5 to 10 ms | 35 to 50 ms | Four times the window for an interrupted lane |
| The dead delegate's removal came 50 to 110 ms after the takeover. It ended the epoch while runs waited for a lost predecessor, so they were dropped and sent again | The latency rose from 57 to 106 ms, and stayed above 110 for 120 ms after a leader's crash | The successor reports its predecessor after 500 ms |
| A batch whose request was queued behind a demotion went to the dead writer, after the resend around that writer | 170 ms, in one of two crashes of a host | The resend waits until the queue is empty |
| A standby probed the leader after 40 to 60 ms, and the majority only once that probe was overdue | The round began after 103 ms | It probes after 10 ms, and the majority at half of the timeout: 65 ms |
| A leaving leader changed the view and then stopped, so the whole group waited for a cold successor | 135 ms | Its node is demoted first, like a drained host. That handover added about 10 ms |
| A leaver's successor noticed the exit at its next poll | Up to 10 ms | The leaver resigns, which wakes it |

The highest latency at any unaffected member, in ms. These are single runs, and the first has 25 members, the others 20. The changes were measured in two steps, not singly.
The first step lacked the wider window and the deferred resend, probed after 20 ms, and had the bug of the resignation that is described below. The last run had an allocation recording on.

| Event | Before | The first step | All |
| --- | --- | --- | --- |
| A delegate is paused | 237 | 171 | 171 |
| The leader is paused | 259 | 204 | 215 |
| A delegate is killed | 106 | 94 | 77 |
| The leader is killed | 151 | 91 | 87 |
| The leader leaves | 152 | 175 | 87 |
| The leader's host is killed | 172 | 195 | 102 |

`host_faults.json` itself then ran twice at 5d34562d, on an otherwise idle 32-core machine. That build has other changes too, and the earlier figure is [one run on another day](takeover.md#what-still-stands-in-the-way).
The CPUs of the worse run waited 219 s for the hypervisor, and those of the other 24 s. Every invariant held. The file still exits 3.

| Event | Earlier | Now | Limit | Half of 0.3.0 |
| --- | --- | --- | --- | --- |
| A delegate is paused | 445 | 208, 302 | 150 | 225 to 255 |
| The leader is paused | 284 | 182, 182 | 150 | 165 to 195 |
| A delegate is killed | 97 | 70, 52 | 50 | 55 to 155 |
| The leader is killed | 172 | 62, 72 | 75 | 105 to 225 |
| The leader leaves | 132 | 37, 55 | 25 | 65 to 110 |
| The leader's host is killed in a swap | 158 | 66, 88 | 100 | 75 to 85 |
| Ten members rejoin, which nothing here addresses | 65 | 67, 122 | 50 | 100 to 225 |

## Wrong guesses

- **The resignation first made a leave slower.** The view without the leaver names the standby as a substitute, and the takeover rule took that for the member that had resigned. So the
  second in line took over, which had no open links. The trigger now remembers the holder of each term.
- **We suspected allocation,** after three young collections in 140 ms on one successor. A recording showed 8 MB in the first 300 ms of a takeover.
- **We suspected that a stalled group makes a joiner abandon its host's node,** as the cause of [two nodes on one host](independent-check-of-the-short-path.md#open). A delegate keeps writing its log every 500 ms,
  and the script passed without our change. That case is still unexplained.

## Failovers on long round trips

Three scripted tests had passed only with their seed, and the new timers changed their phase. We fixed the causes instead. The figures are the simulator's, in ms.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A crashed leader's last decision arrived by repair, and restarted the standby's timeout | That decision does not count if another node's detector suspects the leader too | Removal at 600 ms round trips, 8 seeds: 4,810 to 6,710 | 4,770 to 4,870 |
| A member that kept pausing was added to a prepared removal, which then had to be prepared again | No node is added once the first has been silent for 1.24 s | At 560 ms, 8 seeds: 3,590 to 5,760 | 3,560 to 4,560 |
| A recovery that decides the old leader's view change voids its own opening slot, and waited another timeout | It is repeated at once | 4,600 in one script | 4,230 |
| The shortest round trip was 0 until a new coordinator had 20 samples | It is the minimum of the samples so far | 4,230 | 4,140 |
| Three starved coordinators were replaced one by one | A standby with late timers is demoted with the leader, and such a leader's minimum term is halved | 8 seeds: 1,660 to 2,100 | 1,160 to 2,050 |

Trusting the statuses instead of the detector changed no seed: the other nodes execute that late decision too.

## The metaspace

Without an AOT cache, a warm-up crossed `MetaspaceSize=38m` three times, at 73 to 203 ms each, and ended within a tenth of the next threshold. A takeover loads up to 31 further classes. The threshold is now 52 MiB. We have not measured that, nor run the soak with it.

## What still stands in the way

- **A successor's code is cold.** Its protocol thread uses 90 to 100 ms of CPU time in its first 150 ms, and its turns take 3 to 15 ms, against 0.3 to 1 for an established delegate. The profile is flat: 56% compiled code, 12% the interpreter,
  16% the kernel and 10% the JVM. The compilers use another 85 to 130 ms. The takeover itself takes 12 to 25 ms, of which building the modules is 2.
- **A paused delegate's own host** therefore needs 70 to 110 ms after the takeover to pull and execute its backlog. The other hosts stay below 50 ms, except for that host's messages.
- **A leave** costs the leaver's host a takeover. Only a successor that already runs the node side would remove that.

## A shorter takeover timeout

Both pauses still missed their limit of 150 ms: 213 to 225 for a delegate, and 181 to 194 for the leader. We traced four pauses of 20 members on 5 hosts at 300,000 FIX messages/s, on 16 cores of a busy machine,
already with the timeout below. The times are in ms.

| Step | Four pauses |
| --- | --- |
| From the last turn to the takeover | 47, 70, 73, 57 |
| Building the modules | 2 to 3 |
| Restoring them from the log | 15, 19, 9, 14 |
| From there until the successor has executed its backlog | 54, 82, 102, 88 |
| The highest latency | 114, 164, 167, 157 |

No timer was left in the one catch-up that we read turn by turn: the slots arrived 6 ms after the restore, and the pulled blocks from 7 ms on. The rest is CPU time, which grows with the backlog.
The highest latency is that of the host's own messages, which are ordered behind that whole backlog. So each millisecond of detection costs nearly two.

A takeover stalls its host for about 50 ms, as a crash shows. Waiting for about that long and then acting costs at most twice the best choice, whatever the length of the pause.

| Option | Result |
| --- | --- |
| A heartbeat every 10 ms, a suspicion at 20, and 40 ms of running time | One pair of runs of 40 members on 32 cores, with four pauses each and 7 to 10% steal time: 205, 188, 187 and 233 became 143, 133, 168 and 138. Neither run had a further takeover. Not kept: it doubles the wake-ups of the delegate's node thread, for 5 ms |
| **The heartbeat of 20 ms, a suspicion at 25, and 40 ms of running time** | The table above: stalls of 98, 147, 151 and 140. An undisturbed host wakes exactly as before |
| The same with the former estimate of the running time | `starvedHostKeepsItsDelegateDuringACollection` failed. A late sample counted for 2 ms, so a host that ran for 2 ms in 20 seemed to run for 4. It now counts for 1 ms |

The earlier suspicion moved `burstBesideASlowHostKeepsItsGoodputWithAThirdOfTheSeeds` from three passing seeds to two. In one seed, a single gap of 35 ms made a standby wake a few more times, without a takeover,
and the goodput went from 73 to 61%. The other eight did not change. A suspicion at 40 ms gives that seed its 73% back, and with 33 ms of running time it passes `DelegateTest`. It detects a pause 8 ms later, so we did not keep it.

On 250 machines of two cores, the timeout of 100 ms had caused 23 takeovers. 17 of them fell within 400 ms, which looks like one injected fault. The others were on single hosts, and took up to 871 ms.
A shorter timeout would add to those, so a heartbeat that is late by less than 100 ms raises the timeout to twice that gap for 10 s. Only the simulator has tested that.

Without a warm-up, the shorter timeout did harm. Two runs of 18 cold members in three zones had 14 and 7 takeovers without any pause. Their JVMs had full collections of 60 to 85 ms for the code cache,
and a cold takeover took 19 to 156 ms before its catch-up. A standby therefore waits 80 ms of running time instead of 40 unless its process has warmed up a delegate's code, which a crowded machine's warm-up does not.

The restore, which copies the blocks that are not stable, is the next fixed cost.
