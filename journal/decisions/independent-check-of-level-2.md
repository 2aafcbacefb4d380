# An independent check of level 2

Model-labelled: a model that wrote none of the code tested the features of level 2 together, on real processes, with clients written from the manual.
**No run lost, repeated or reordered a message, gave a wrong answer, or stalled for good.** It found one bug, an error that never arrived, which is fixed, and one eviction that the manual had ruled out.

## Method

Each host is a network namespace with its own shared memory of 300 MB, so that a node's log overruns within seconds. A run has 8 to 11 members on 5 or 6 hosts, with TLS and archives.
Two members are Python clients of a daemon, and the others use the Java API. Two Java subscribers and a Python one follow the group, and resume from stored positions.

Every member does all of this at once:

- It sends under its own name, and repeats up to 30 accepted numbers after each opening.
- It takes one shared name from its owner every few seconds, and sends until it is fenced.
- It calls the read barrier about 30 times a second. Java members also send unnamed messages.
- It expires orders on ticks, and hashes its whole state at each message.
- It saves a checkpoint every 400 ms, and offers it at each start.

The nominal load was 2,000 to 4,000 messages/s of 200 to 2,000 random bytes, and of 8,000 bytes while a host was starved. All processes shared four CPUs with other work, so no time below is a benchmark.
The clients record each call and callback on the machine's monotonic clock. The checker shares no code with `baton-checker`.

| Promise | Check |
| --- | --- |
| One order, without a gap or a duplicate | Each delivery of a member or subscriber, and each line of `archive read --json`, is compared with one sequence: index, generation, sequence number, name, number, timestamp and payload |
| Ticks, views, swaps and restarts have one position | A hash of the events before each message is equal everywhere, also after a snapshot, a checkpoint or a subscriber's resumption |
| A name's numbers are delivered once, and in order | They are exactly 1 to N. An accepted one is from that owner, a repeated one exists, and a fenced one is not from that owner |
| An opening's answer is final | That number exists, and the next is from an owner that got the same answer |
| The group time never decreases, and ignores one wrong clock | It is compared along each stream, and with the true clock at the first delivery |
| A barrier is linearizable | The state has every message and tick that any process had received, or had accepted, before the call |
| A checkpoint continues its history | The state hash equals that of the other members. No checkpoint from an abandoned suffix is loaded |
| A subscriber fails instead of skipping | It never continues from an abandoned suffix. Each error was read against the fault |
| A shutdown ends at one index | Every member's last index is the printed one |
| No permanent stall | After each fault, every member sends and passes a barrier, and every subscriber advances |

The checker detected all 18 mutations of a passing record, with at least one for each of the first seven rows. A real run whose clients skipped the barrier failed with 864 missed messages and 105 missed ticks.
The last three rows, and the comparison with the true clock, had no mutation; the stall check fired in two runs for mistakes of the harness.

## Runs

| Commit | Faults | Messages | Deliveries compared | Openings | Barriers | Checkpoints resumed |
| --- | --- | --- | --- | --- | --- | --- |
| b7398aeb | Kills and pauses of leaders, daemons, archives and subscribers; swaps; a starved host; hung applications; a kill of all; a shutdown; a force that abandoned 17,238 messages | 344,116 | 5.1 million | 329 | 50,508 | 26 |
| b7398aeb | An upgrade from the real level 1 build, in three zones, with a leader's kill, a starved host and kills of all before and after it | 390,074 | 3.9 million | 111 | 34,215 | 11 |
| 49fa0245 | Three zones, and the founder's host 10 minutes ahead; kills, restarts and a force while idle; partitions; a checkpoint and a position two generations old | 285,577 | 3.6 million | 238 | 34,131 | 50 |
| 49fa0245 | A history of 100 MiB, which was trimmed; starved hosts with a kill, a leave, a swap and a shutdown; a killed majority; interrupted restarts | 502,543 | 6.4 million | 410 | 62,821 | 35 |
| 49967e2b | Slow modules; extreme detectors; the same starved hosts with enough history | 362,058 | 4.0 million | 245 | 38,187 | 13 |
| 49967e2b | 160 s of overlapping faults, more than one a second, with swaps | 727,145 | 9.7 million | 306 | 48,228 | 17 |
| 8ee64845 | The upgrade again, with overlapping faults and a shutdown in the mixed group; kills during a checkpoint's replay | 455,200 | 4.9 million | 174 | 43,060 | 14 |
| 30631736 | Three zones and a wrong clock; overlapping faults; an overload; a zone cut off; a kill of all; a shutdown; a force that abandoned 21,304 messages | 569,099 | 7.8 million | 364 | 53,837 | 32 |
| a786ad7e | Overlapping faults; extreme detectors; a starved host and a killed archive; a kill of all | 611,366 | 7.5 million | 312 | 60,421 | 13 |

The second run reported a stall at its end, because the Python client still counted refused sends as pending. An earlier attempt at that run, not listed, waited for named sends at level 1. Both were mistakes of the harness.

The older checker of the base guarantees ran its 22 kinds of fault once at 750fb85b, in strict mode, with the new seed 7103. It found no violation and no missed time bound
in 179,642 accepted messages, 5 restarts and 20 swaps. The slowest removal took 2.6 s.

| Other promise | Result |
| --- | --- |
| Bad input gets a clear error | 107 cases at b7398aeb, some of them controls: 59 in Java, 34 through Python or raw frames, and 14 commands. They cover future, foreign and malformed positions, wrong credentials, fenced and invalid names, and a read-only credential that sends, joins or operates. Each refusal named its cause, except that a `SEND` on a subscription's socket was not seen to get an answer |
| A slow module is refused | One that held messages for 150 ms was aborted, and passed with a declared latency. When it became slow 8 s after its start, it was rolled back, although the leader was killed in its probation |
| The detector decides within bounds | At 49967e2b, with `eviction_ms=3500`, a pause of 3 s evicted nobody; see the findings for a786ad7e. At both commits, with `timeout_ms=20`, five pauses of 1 s evicted nobody. With `timeout_ms=600000`, a silent leader and a silent follower were removed after 3.3 to 4.6 s |
| New features at level 1 | Barriers work. Names, subscribers and a shadow give an error that names `baton upgrade finalize`. A checkpoint from before a restart at level 1 gives a snapshot |

## Findings

| Finding | Outcome |
| --- | --- |
| While archives of both releases ran, `Baton.subscribe` and Python's `Subscriber` waited with only a warning in the log. Old members answered `REFUSED` and new ones `UNSUPPORTED`, so the answers never agreed | Fixed in 812b3bdb, and checked again through Java, Python and `tail` |
| At a786ad7e, with `eviction_ms=3500`, a leader that paused for 3 s was evicted after 2.7 to 2.8 s, in 3 of 7 pauses, 6 of them in a further short run | [Fixed](failure-detectors.md#the-detector-decides) in the simulator, and not repeated here. The likely cause is 5a9abd65, which lowers the timeout to 2.5 s if a failover ends over 500 ms into a silence. But the successors logged their takeovers after 275, 373 and 650 ms, so that rule explains only one case. In the other four pauses they took 206 to 282 ms. A later change of the leader would explain the others |
| After a force that abandons only ticks, a running subscriber gets `HISTORY_ABANDONED` for a position that the group has kept | Correct, because it has received those ticks. The manual now says so |
| A host whose link is slower than the live traffic gives its application nothing once it skips, and is evicted | As documented: catching up needs room for a second copy |

Overlapping faults stopped delivery for up to 4.3 s. In the three longest such intervals of one run, and the longest of another, several hosts were paused, starved, killed or cut off at once. The others were not examined.

## Not covered

- Commits after a786ad7e.
- The full load, more than 11 members, a large state, and the limits on latency and on a zone's stall.
- Power loss with unsynced writes and damaged disks, with the new features.
- Faults in a memory-only group, a clock that is slow or steps, and the retirement of a name under faults.
- A restart of two zones without the third, the C client, and slow multicast modules.
- The messages that `tail --from` prints. Only its errors were checked.
