# The simulator: what it models, and how well it finds bugs

## Problem

A lost or reordered message needs a rare interleaving of crashes, recoveries and swaps. Real processes
reach few of those, and cannot replay them. A simulator that passes proves little, though, unless it is
known to find bugs. This file records both the design and that evidence.

## Design

- **The unit is `StackMember` on a `Platform`,** not the protocol stack alone. That includes the send and
  delivery queues, state transfer and termination, and lets the scenario runner's checker judge both.
- **A crashed member still shuts down,** disconnected and with its callbacks hidden. Dropping it would be
  simpler, but then leaks could be checked only on survivors.
- **A crash drops half of the member's frames in transit.** Crashes land between events, so otherwise every
  broadcast would be atomic.
- **Faults find recoveries without hooks.** The API shows no recovery in progress. A fault instead waits for
  a control frame whose listener and tag nobody has sent for 150 ms. Its gain was not measured alone.
- **A handler that never returns** needs real time. A thread handoff for every step was rejected unmeasured,
  as too slow. A watchdog abandons the handler and interrupts it; if it unwinds, the run continues.

## What is demanded, and what is not

- The first version gave the checker every run. 3 of 600 seeds then failed because crashes had taken the
  majority of a view that was decided but never announced. Loss of the majority is now judged from the
  members' status, and counts only injected crashes, so an eviction that strands the group still fails.
- The 5 s bound for removal was first applied under all faults. 2 of 600 seeds missed it while leaders were
  paused, starved and cut off in turn. Waiving the bound for such runs would have left three quarters of the
  seeds unchecked. Instead the 5 s restart after each severe fault, which mattered in 32 of 10,000 seeds.
- An early run showed a stack trace in a trace, from a seed that passed its safety checks. The stack had
  masked a throwing built-in module by aborting its swap. With a check for that, 711 of 2,000 seeds failed.

## Bugs found

No seed has shown a lost, doubled or reordered message in the unmodified stack. Seed numbers belong to the
schedule of their time.

| Found by | Bug |
| --- | --- |
| 711 of 2,000 seeds | A trial's log had no epoch yet when `multi-paxos` queried it, so swaps to it aborted. |
| Seeds 108, 290, 362 | While a crashed member held back collection, all healthy members terminated at twice the retention limit. |
| Seed 1598 | Lagging members caught up one epoch per 1 to 2 s, because repair forgot the source that had answered. |
| Seed 1863 | Learning an old decision restarted the timer for refusing sends, which then took 5.7 s. |
| Seed 20 at 400 members | A member whose four repair neighbors had all crashed stayed behind for 10 s. |
| Seed 6777 | A voter that was one epoch behind ignored the next epoch's elections. The majority needed it, so the group stalled for 4.4 s. |
| `module verify` | `rotating-sequencer` lost decisions: 71 pulls in 5.5 s without faults. |
| Faulty modules | A multicast module that dropped runs was never rolled back. An order module that cut nothing passed its trial. |
| Seeds 5, 754, 786 | The checker took successive pauses of different members for one period without a majority. |

## Planted bugs

A seed counts only if it breaks an invariant and no internal check fires. Three members, seeds 1 to 300,
with the first schedule:

| Bug | First seed | Seeds that found it |
| --- | --- | --- |
| No duplicate filter | 3 | 249 |
| A minority decides | 5 | 137 |
| Blocks freed before every member has them | 4 | 78 |
| Blocks freed before their delivery | 3 | 49 |
| Execution past an epoch's end | 19 | 27 |
| A vote without the blocks | 31 | 7 |
| Recovery ignores the highest log | 20 | 5 |
| A minority elects | 53 | 3 |
| A vote after a promise | 130 | 2 |
| Votes of an earlier round count | none | 0 |

The last five need two rounds to overlap, which lasts about two round trips. The leader churn profile
therefore got longer delays, more frequent faults, single messages, and randomly broken directed links,
all in one change. Its seeds that found each bug, of about 75 before and about 100 after:

| Bug | Before | After | After, five members |
| --- | --- | --- | --- |
| Recovery ignores the highest log | 4 | 8 | 7 |
| A minority elects | 3 | 8 | 7 |
| A vote after a promise | 1 | 3 | 4 |
| A vote without the blocks | 4 | 3 | 4 |
| Votes of an earlier round count | 0 | 0 | 0 |

The counts are small, and the gain is at most about twofold. The stale-vote bug was never found, so it is not
in `PlantedBugTest`. It probably needs a late vote for the same index and then a second failure before the real
votes arrive. `ReplicaTest` checks that rule directly.

## Removing excuses

A model-labelled review of the relaxations removed each one in turn, and kept what 100,000 seeds then justified.

| Relaxation | Outcome |
| --- | --- |
| Any fault but a short pause restarted the 5 s for a removal | Long pauses, other members' slow callbacks and a loss of up to 5% no longer do. Four seeds then failed, all because the checker ignored an outage that the observer's own pause caused |
| No timing checks after the majority of an unannounced view crashed | Needed only if that view evicts someone: 11 seeds, of about 150 with such a view |
| A crashed joiner excused a stall until the next acceptance | That acceptance shows that it never voted, so it now excuses nothing |
| A queued eviction excused the whole blocked span | It needs a cause, and a majority after that cause |

The stricter checks and the restarts from stale disks then found three more bugs:

| Bug | Seeds | Fix |
| --- | --- | --- |
| A new archive had its snapshot before its jars, so a restart lost the module | 3 of 20,400 | The snapshot waits |
| Members without a majority refused sends late. Each slot that arrived for an old decision, and each late vote that joined those of crashed members, restarted the timeout | 7 of about 220,000 | A decision shows a majority when it is first heard, and at most 1 s after its slot arrived |
| A recovery took 2 s, because a voter kept asking a crashed neighbor for blocks | 1 of 100,000 | A source that has not answered for 800 ms is drawn again |

Our first fix for the late refusals covered only the late slots. The next sweep found the late votes, and the
third found decisions that had waited in the network or for a later epoch. No timestamp can date those, so
decisions after a gap now count only when a later one follows.

That third sweep also found a learner that was promoted 1.4 s after its crash, and a joiner that failed for
good when a partition kept it from a jar. Both are fixed, as is a later find: a survivor whose new archive had hit a
full disk no longer offered its old one, so the restart waited forever.

Seeds 6 and 10 of 20 at 400 members missed the removal bound, by 0.3 and 1.4 s, with about half of the members
crashed. [Eviction](eviction.md#a-bare-majority-of-400) has the two causes.

The fourth sweep failed in 1 of 30,000 seeds with an archive. The founder of a provisional generation learned of a later
one and stopped. Six members that it had admitted kept a majority among themselves, and only a founder looked for later
generations, so they never joined the group. Every member of a provisional generation now does.

## Voters that can send but not receive

Seed 80331 had shown two such coordinators superseding each other. No random seed showed it for ordinary voters: it needs
all three coordinators gone and the lowest ranks behind the partition, and the stall ends with the partition. A directed
script found it at once. Each `Prepare` restarts every receiver's timeout, and the isolated voters have the shortest
timeouts, so they always go first. No check reported a violation, so the test asserts an acceptance during the partition.

| Members | Coordinators | Isolated ordinary voters | Stall before | Stall after |
| --- | --- | --- | --- | --- |
| 9 | Crashed | 1 | 1.8 s | 1.8 s |
| 31 | Crashed | 12 | Over 20 s | 3.1 s |
| 400 | Crashed | 12 | Not run | 4.4 s |
| 9 | Isolated too | 1 | 7.5 s | 7.5 s |
| 15 | Isolated too | 4 | Over 20 s | 7.9 s |
| 31 | Isolated too | 12 | Over 20 s | 9.3 s |

An ordinary voter now needs replies to a pre-vote from a majority before it prepares the third term after the decided
one, or any later term. Two options were rejected unmeasured. A pre-vote before every candidacy postpones nobody, so in a
large group with cold connections most voters would broadcast at once. Ignoring a `Prepare` for the timeout has the
same effect.

Two delays remain. Isolated coordinators are still heard, so the majority waits for its last-resort timeout of over 3 s,
which each of the first two terms restarts. And with the 12 isolated voters, the crashed coordinators were removed after
5.04 s at 31 members and 5.9 s at 400; with 60 isolated voters of 400, after 7.5 s.

## Tests of the overload limits

The sustained-overload test passed with either of two mechanisms disabled, and no test covered the third.

| Disabled | Test | With it | Without it |
| --- | --- | --- | --- |
| A sender's share in `SendCredit` | `OverloadTest`, ten senders | A backlog of 2.9 s | 10.0 s |
| `SaturationGauge` | `BacklogPolicyTest`, which 1c31a0d0 deleted | A limit of 1.2 s | No limit |
| Turns among the relays of a `grid` row | `RoutesTest`, 12% of 400 demoted | An upload ratio of 1.55 | 2.85 |

A simulated test of the gauge did not work. One sender of 20 kB messages on 12 MB/s links ordered between 12 and 276
messages/s from one half second to the next. The backlog of an application that consumed 100/s reached 4.1 s with the gauge
and 2.1 s without, in one run of each. The policy's unit test therefore shows what the gauge computes, but not what it gains.

## Speed

On a 32-core machine that other work kept at a load of 40 to 330, so only CPU times are meaningful:

| Run | CPU time | Result |
| --- | --- | --- |
| 10,000 seeds, 3 to 30 members, 452 million events | 3,549 s | Seed 6777 failed |
| 20 seeds, 400 members | 812 s | Seed 20 failed |
| All tests of `baton-simulator`, on two cores | 386 s in user mode | Passed |
