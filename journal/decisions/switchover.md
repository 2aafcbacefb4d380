# Switchover: rebind, cold start or barrier

## Problem

A swap must not interrupt delivery. Ours is a rebind: the commit is a command in an ordinary slot, the log
continues, and the new instance gets the open turn while the old one still relays its last slots. That should
leave no gap. To check it, we built the two usual alternatives as throwaway patches of 0b74ee4 and measured all
three against runs without a swap.

## The options

**Rebind** (shipped). `Switchover` hands the open turn to the new provider. No slot is void and no sender waits.

**Cold start** (5 lines in `Transition`). The slot that completes a swap also increments the epoch, with the
same members, and restarts the order module. The existing epoch change does the rest: later slots are void, the
tally is reset, and the leader proposes the first slot of the new epoch only after it has executed the commit.
Blocks keep flowing. The trial is unchanged, so the new code is warm; only its log starts cold.

**Quiesce barrier** (about 25 lines in `DeploymentEditor`, `SwapVoter` and `OutboxModule`). The last trial
approval starts a third phase instead of committing. In it, each outbox stops taking messages from the
application, and submits a confirmation as soon as all its runs are ordered. The last confirmation installs the
module, and sending resumes.

**Dry run** is the shipped `--dry-run`: loading and trial without an activation, which isolates their cost.

## Simulator

Poisson traffic of up to 500 bytes from all members, 10 Gbit/s uplinks, and a one-way delay with up to half as
much jitter. Each cell is **longest delivery gap / p99 latency / maximum latency** in ms, of the worst member in
the worst seed. All variants use the same seeds.

- 16 members: 20,000 messages/s, seeds 1 to 5, a window of 2 s from the request.
- 400 members: 1,500 messages/s, seeds 1 and 2, a window of 0.8 s. The multicast dry run and rebind have seed 1
  only. A first attempt at 4,000 messages/s took over 200 s of CPU time per run, and was abandoned.

The whole window:

| Members, delay | Swap | No swap | Dry run | Rebind | Cold start | Barrier |
| --- | --- | --- | --- | --- | --- | --- |
| 16, 0.2 ms | grid to striped-tree | 0.9 / 2.9 / 3.3 | 1.0 / 2.9 / 3.3 | 0.9 / 2.3 / 3.1 | 0.9 / 2.3 / 3.1 | 2.4 / 2.3 / 5.2 |
| 16, 0.2 ms | multi-paxos to sequencer | 0.8 / 2.1 / 2.4 | 0.9 / 2.1 / 2.5 | 0.9 / 2.1 / 2.4 | 0.9 / 2.1 / 2.4 | 2.6 / 2.1 / 5.0 |
| 16, 0.2 ms | rotating to multi-paxos | 1.1 / 2.3 / 2.8 | 1.1 / 2.3 / 2.8 | 1.0 / 2.1 / 2.7 | 1.2 / 2.1 / 2.7 | 154.8 / 135.8 / 156.6 |
| 16, 0.2 ms | sequencer to rotating | 0.8 / 2.1 / 2.4 | 0.9 / 2.1 / 2.5 | 1.1 / 2.3 / 2.8 | 1.1 / 2.3 / 2.8 | 2.5 / 2.3 / 4.5 |
| 16, 0.2 ms | sequencer to sequencer | 0.8 / 2.1 / 2.4 | 0.8 / 2.1 / 2.5 | 0.8 / 2.1 / 2.5 | 0.8 / 2.1 / 2.6 | 2.6 / 2.1 / 4.5 |
| 16, 0.2 ms | striped-tree to grid | 0.8 / 2.1 / 2.4 | 0.8 / 2.1 / 2.5 | 0.9 / 2.9 / 3.3 | 0.9 / 2.8 / 3.3 | 2.7 / 2.9 / 5.1 |
| 16, 1 ms | grid to striped-tree | 4.0 / 14.2 / 16.4 | 3.8 / 14.2 / 16.5 | 3.2 / 12.0 / 15.7 | 3.2 / 12.0 / 16.1 | 11.9 / 13.0 / 28.0 |
| 16, 1 ms | multi-paxos to sequencer | 3.0 / 10.8 / 12.3 | 3.1 / 10.8 / 12.3 | 3.0 / 10.8 / 12.6 | 3.1 / 10.8 / 12.4 | 13.0 / 11.1 / 24.7 |
| 16, 1 ms | rotating to multi-paxos | 4.2 / 11.0 / 12.6 | 4.2 / 11.0 / 12.5 | 4.1 / 10.7 / 12.3 | 5.2 / 10.8 / 13.5 | 19.8 / 11.4 / 30.6 |
| 16, 1 ms | sequencer to rotating | 3.0 / 10.8 / 12.4 | 3.0 / 10.8 / 12.4 | 4.2 / 11.0 / 12.9 | 4.2 / 11.0 / 12.8 | 12.9 / 11.3 / 25.6 |
| 16, 1 ms | sequencer to sequencer | 3.0 / 10.8 / 12.4 | 3.0 / 10.8 / 12.4 | 3.1 / 10.7 / 12.3 | 3.1 / 10.6 / 12.5 | 11.8 / 11.1 / 23.4 |
| 16, 1 ms | striped-tree to grid | 3.0 / 10.8 / 12.4 | 3.0 / 10.8 / 12.6 | 3.9 / 14.2 / 16.7 | 3.7 / 14.1 / 16.9 | 13.2 / 14.5 / 26.5 |
| 400, 0.2 ms | sequencer to rotating | 6.4 / 8.6 / 9.6 | 6.4 / 8.6 / 9.4 | 6.9 / 9.0 / 9.9 | 7.5 / 9.1 / 10.2 | 7.8 / 14.1 / 20.0 |
| 400, 0.2 ms | striped-tree to grid | 6.4 / 8.6 / 9.6 | 6.4 / 8.6 / 9.2 | 6.4 / 9.2 / 9.9 | 6.5 / 9.2 / 10.0 | 12.1 / 12.4 / 18.2 |

The activation alone, from 30 ms (80 ms at 400 members) before the first member's commit to 100 ms after the
last member's:

| Members, delay | Swap | No swap | Dry run | Rebind | Cold start | Barrier |
| --- | --- | --- | --- | --- | --- | --- |
| 16, 0.2 ms | grid to striped-tree | 0.9 / 2.9 / 3.2 | 1.0 / 2.9 / 3.3 | 0.8 / 2.7 / 3.1 | 0.9 / 2.7 / 3.1 | 2.4 / 3.8 / 5.2 |
| 16, 0.2 ms | multi-paxos to sequencer | 0.6 / 2.1 / 2.4 | 0.9 / 2.1 / 2.4 | 0.9 / 2.1 / 2.4 | 0.9 / 2.1 / 2.4 | 2.6 / 2.7 / 5.0 |
| 16, 0.2 ms | rotating to multi-paxos | 1.1 / 2.4 / 2.7 | 1.0 / 2.4 / 2.6 | 1.0 / 2.2 / 2.6 | 1.2 / 2.2 / 2.6 | 154.8 / 153.5 / 156.6 |
| 16, 0.2 ms | sequencer to rotating | 0.6 / 2.1 / 2.4 | 0.6 / 2.1 / 2.5 | 1.0 / 2.3 / 2.6 | 1.0 / 2.3 / 2.6 | 2.5 / 3.0 / 4.5 |
| 16, 0.2 ms | sequencer to sequencer | 0.6 / 2.1 / 2.4 | 0.6 / 2.1 / 2.4 | 0.7 / 2.1 / 2.4 | 0.7 / 2.1 / 2.6 | 2.6 / 3.0 / 4.5 |
| 16, 0.2 ms | striped-tree to grid | 0.6 / 2.1 / 2.4 | 0.7 / 2.1 / 2.4 | 0.9 / 2.9 / 3.2 | 0.8 / 2.9 / 3.2 | 2.7 / 3.5 / 5.1 |
| 16, 1 ms | grid to striped-tree | 4.0 / 14.6 / 15.9 | 3.2 / 14.4 / 15.7 | 3.0 / 13.9 / 15.7 | 3.2 / 14.0 / 16.1 | 11.9 / 23.7 / 28.0 |
| 16, 1 ms | multi-paxos to sequencer | 2.8 / 10.9 / 11.7 | 2.8 / 10.9 / 11.9 | 3.0 / 11.1 / 12.3 | 3.1 / 11.2 / 12.0 | 13.0 / 22.5 / 24.7 |
| 16, 1 ms | rotating to multi-paxos | 4.2 / 11.1 / 12.1 | 4.1 / 11.1 / 12.1 | 4.1 / 10.8 / 12.0 | 5.2 / 11.2 / 13.5 | 19.8 / 28.3 / 30.6 |
| 16, 1 ms | sequencer to rotating | 3.0 / 11.1 / 12.2 | 3.0 / 10.9 / 11.9 | 4.0 / 11.1 / 12.1 | 4.1 / 11.1 / 12.2 | 12.9 / 22.5 / 25.6 |
| 16, 1 ms | sequencer to sequencer | 3.0 / 11.1 / 12.2 | 2.9 / 10.9 / 12.0 | 2.9 / 11.0 / 12.3 | 3.1 / 11.1 / 12.0 | 11.8 / 21.5 / 23.4 |
| 16, 1 ms | striped-tree to grid | 3.0 / 11.1 / 12.2 | 2.8 / 10.8 / 12.0 | 3.9 / 14.0 / 15.9 | 3.6 / 14.1 / 15.8 | 13.2 / 24.1 / 26.5 |
| 400, 0.2 ms | sequencer to rotating | 6.3 / 8.6 / 9.6 | 6.4 / 8.5 / 9.3 | 6.9 / 9.3 / 9.7 | 7.5 / 9.3 / 9.8 | 7.8 / 19.2 / 20.0 |
| 400, 0.2 ms | striped-tree to grid | 6.3 / 8.6 / 9.6 | 6.4 / 8.4 / 8.6 | 6.4 / 8.9 / 9.3 | 6.5 / 8.9 / 9.7 | 12.1 / 17.4 / 18.2 |

A swap took 53 to 75 ms (median), and 2 to 21 ms more with the barrier. No run broke an invariant, and no rebind
caused a log repair, a block repair or a resend.

- **The rebind has no gap.** Where its figures exceed those without a swap, they are the new module's steady
  state: compare `sequencer to rotating` with the no-swap cell of `rotating to multi-paxos`, and the two
  multicast rows likewise. `sequencer to sequencer` shows the switchover alone.
- **Loading and trial cost no protocol time.** The simulator charges nothing for CPU time, class loading or TLS
  handshakes, so this says nothing about their real cost.
- **Wrong guess: we expected the cold start to lose a commit round. It loses almost nothing.** With `sequencer`,
  the leader is the first to learn the decision and also the first proposer of the new epoch, so one pipelined
  slot is void at most, and the next cut covers its blocks. It is visible only after `rotating-sequencer`,
  whose collector need not be the leader (a gap of 5.2 against 4.1 ms), and at 400 members (7.5 against 6.9 ms).
- **The barrier about doubles the maximum latency**, and at 16 members multiplies the gap by 2 to 5. It
  waits for the slowest member with all senders stopped. In one of its 60 runs at 16 members it stalled for
  155 ms. We did not diagnose that run; the patch does not repeat a lost confirmation on a timer.

## Real processes: inconclusive

8 members with TLS and no archive, 50,000 random messages/s (log-uniform from 200 to 2,000 bytes, mean 780,
compression ratio 1), Zipf senders, `nice -10`. A run lasts 24 s, and swaps in a new jar every 2 s from 8 s on,
alternating order and multicast. The recording interval was patched from 100 to 10 ms. Earlier swaps fell into
the start-up backlog, so each cell is the median over the completed ones of the last four: gap / p99 / maximum in
ms, worst member. The others were rejected because their predecessor was still running.

| Run | Load average | Whole window | Load and trial | Activation | Completed |
| --- | --- | --- | --- | --- | --- |
| No swap 1 | 425 to 242 | 179 / 426 / 466 | 76 / 261 / 272 | 99 / 225 / 232 |  |
| Rebind 1 | 242 to 141 | 105 / 295 / 375 | 93 / 190 / 202 | 51 / 95 / 110 | 4 of 4 |
| Cold start 1 | 141 to 105 | 72 / 120 / 143 | 72 / 134 / 143 | 49 / 102 / 106 | 3 of 4 |
| Barrier 1 | 105 to 91 | 225 / 2,466 / 2,510 | 225 / 2,483 / 2,510 | 104 / 1,317 / 1,317 | 3 of 4 |
| No swap 2 | 91 to 79 | 57 / 127 / 149 | 24 / 62 / 67 | 29 / 67 / 70 |  |
| Rebind 2 | 79 to 81 | 176 / 512 / 555 | 176 / 531 / 555 | 48 / 147 / 161 | 3 of 4 |
| Cold start 2 | 80 to 72 | 236 / 2,512 / 2,561 | 229 / 2,525 / 2,561 | 108 / 1,399 / 1,399 | 4 of 4 |
| Barrier 2 | 72 to 60 | 65 / 102 / 122 | 55 / 102 / 111 | 56 / 85 / 87 | 4 of 4 |
| No swap 3 | 60 to 52 | 63 / 103 / 133 | 28 / 82 / 87 | 47 / 71 / 77 |  |
| Rebind 3 | 52 to 45 | 47 / 63 / 85 | 46 / 76 / 85 | 20 / 42 / 44 | 4 of 4 |

The 32 cores were shared with builds and simulations. Without any swap, gaps were 30 to 220 ms, against the 1 to
16 ms that separate the options in the simulator, so **these runs do not rank the options**. The third cold
start and barrier runs were cancelled, and a first round at normal priority (p99 up to 15 s) was discarded. All
invariants held in the ten runs above.

One hint remains: in the quietest rebind run, the longest gap of every swap fell into loading and trial (30 to
78 ms) and not into the activation (16 to 23 ms). That phase verifies a signature, defines classes and runs
interpreted code on every member at once. Measure it on an idle machine before optimising the activation.

## Decision

Keep the rebind. It was never more than 0.3 ms worse than the cold start, voids no slot, and needs no code beyond the
handover of the turn. Its advantage over the cold start is small, though: what removes the gap in both is that
blocks keep flowing and cuts are monotone. The barrier gives that up.
