# Feature levels

## The problem

Releases 0.2.0 and 0.3.0 each needed a full stop, and `RollingUpgradeTest` ran the same code on both sides. Records could already
gain fields, but that was not enough. An old member that relays a slot, or pools a command, encodes it again without the fields that
it does not know. Two nodes could then execute different slots, and nothing would have shown it.

The design follows Kafka's finalized level. The hard part is that the earlier build cannot be patched, so we listed what a later one would do to it.

| The later build | What the earlier one needs |
| --- | --- |
| Joins | A handshake that skips appended fields, and a table of releases in the replicated state |
| Finalizes | Nothing: no old member is left. But an old leader must keep the table |
| Has used a data directory | The level in the member record, and a check before any file changes |
| Restarts the group while an old directory has missed the level | The level in the restart's status, so that the old member ends before it promises |
| Loses power between the archive's sync and the record's | A check of each replayed state |
| Has another shared memory layout | Its release in the memory's id. Equal format numbers would let an old member take over a new node |
| Gets an old command, or sends a new request | One admin version for good, and an error that names the member's release |
| Runs a scenario with old members | A line protocol that defaults missing fields |

## Where the level changes

| Option | Verdict |
| --- | --- |
| At any slot | The leader has several slots in flight, so some would be proposed at one level and executed at the next. Each feature would have to handle that |
| With a prepared and committed view | The record would be on a majority first. But it adds a phase to the least forgiving code, and the three checks above cover the same case |
| **With an epoch, like the admission of a learner** | Chosen. Later slots of the epoch are void, module instances are replaced, the state is archived, and a racing admission names the old epoch. None of that needed code |

The member record keeps the highest level that it has seen. If a power loss undoes the rise, the directory still refuses the old release.
That is safe, and the operator had asked for it.

## Gating

We first meant to pass the level to every encoder. Channels have none, and most messages do not need one: an old reader skips a hint.
Only three places decide what is replicated: the submission of a command, the proposal of a slot, and the state after a transition. Each now passes its
value through `Codec.restrictToLevel`, which returns the same object unless the type has a part above the level. Release 0.4.0 has no such part, so it pays one comparison.

`SwapHistory` trims by encoded size, so a new field would have changed replicated behaviour without any code asking for it. It measures at level 1.

## The state hash

A slot has the proposer's last executed slot and its hash there, in 6 bytes. A receiver compares one integer.
With 400 members the state is 32 KB. Hashing took 93 to 185 µs after a change of the members, and 15 to 28 µs after any other, in a state without swaps or an archive
(thread CPU time, four batches of 5,000, on a loaded AMD EPYC). We did not measure a whole group with and without it.
Maps are sorted, because the order of `Map.of` differs between JVMs, which a simulation in one JVM would never show.

| On another hash | Verdict |
| --- | --- |
| Terminate | A wrong leader would end every other node |
| Refuse the vote | The next round adopts slots that were appended without a vote, so the wrong hash is decided anyway. Dropping them changes the consensus rules |
| Wait until the slot is stable, or until another leader agrees | A wrong standby would take over, and confirm itself |
| Ask the leader to count | Nobody counts once it has crashed, and the waiting nodes cannot execute a recovery |
| **Stop executing, and ask all voters** | Chosen. It is outside the log, and costs n² small messages only when the leader is wrong |

Two cases have no slot to compare. A node that wrongly stays in an epoch would execute its void slots, so the leader now puts no runs behind a command
that may end the epoch. And it gets no slot of the next epoch, so a node that has verified nothing for a second after such a command asks the coordinators.
`DivergenceTest` plants a wrong state, a wrong view and a missed view in the leader and in a standby. Only that node ends, and no invariant breaks.

What remains:

- The swap and role events of the diverging slot itself precede the next hash. Holding them would add a round to each step of a swap.
- A wrong leader executes until the others' hashes arrive. With an archive it also waits for their syncs. Without one it can announce a wrong view.
- The hash has the ordered index at the start of each epoch, but not the delivery filter. A difference there shows only at the next epoch, and in `ReleasedLevelTest`.

The hash would find most planted bugs before the checker does, and so hide whether the checker can. `PlantedBugTest` disables it.

## Guarding a released level

Replaying seeds would fail on any change of timing. So `bin/record-level` stores the slots and run headers of simulated epochs, one for each set of command types,
and the test executes them with the production `DeliveryModule`. Random runs had no `ReportFault`, `RecordLocalFailure` or `ReportMissedDeadline` in 45 seeds, so the recorder injects them.

Mistakes on the way:

- One of 145 recorded epochs did not match its own hashes. It had a takeover on a node that was a majority by itself. We inferred that the recorder had kept a slot of the deposed
  delegate's abandoned turn. It now drops an epoch in which two executions of an index differ.
- The first planted change was a constant, which the compiler had copied into the unpatched classes. The test failed, as it should.
- The schema had missed the requests of `FileTransfer`, whose codec gets its class as an argument.
- The scenario runner took a member that joins after a restart for one of generation 1, and so never saw a stable view.

## Two real builds

The later build was this one with the patches of `NextRelease`: a field in each slot, and one in the state that a swap sets. Neither asks for the level.
We ran `scenarios/rolling_upgrade.json` once, shortened and with 6 members on 3 hosts, on 16 cores of one AMD EPYC: 300,000 FIX messages/s of 395 bytes, compressed 3.0 times, without an AOT cache.
Every invariant held, and no send was refused. Each window lasts 5 s beyond its event, so neighbors overlap.

| Event | Highest latency of another member, ms | Over the earlier p99, ms |
| --- | --- | --- |
| Two hosts go to the new build | 46 | 37 |
| A swap while mixed; its window reaches the crash | 78 | 63 |
| The leader is killed while mixed | 85 | 48 |
| One host goes back | 66 | 30 |
| The last two hosts, with the leader | 116 | 79 |
| Finalize | 41 | 2 |
| A swap at level 2 | 1,102 | 1,085 |

The goal was 50 ms, and the limit 250. The last row misses both. It came 4 s after that swap had completed, as the load ended: a delegate had a full collection of 100 ms for
`Metadata GC Threshold`, and its successor one of 70 ms just after the takeover. We did not find out why that cost a second. A run with 10 members went through the same steps, but was stopped before its check.

### From level 1 to level 2, at full size

Three runs of `bin/baton scenario run scenarios/rolling_upgrade.json --old-build DIRECTORY`, from commit 22902924 to c4317b00, on an otherwise idle virtual machine with 32 AMD EPYC cores.
Every invariant held, both swaps completed, and no running member was evicted.

| Stall, ms | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Three hosts go to the new build | 35 | **268** | 39 |
| A swap while mixed | 10 | 23 | 19 |
| The leader is killed while mixed | 145 | 139 | 139 |
| One host goes back | 36 | 44 | 39 |
| The remaining hosts go to the new build | 64 | 83 | 80 |
| Finalize | 23 | 29 | 20 |
| A swap at level 2 | 25 | 32 | 20 |
| The run's p50 and p99 | 5.4, 17.8 | 5.7, 14.0 | 4.3, 10.9 |
| Refused sends, of 29 million | 47 | 91 | 40 |
| Steal time in the worst second, % | 0.2 | 3.7 | 0.1 |
| Exit code | 0 | 3 | 0 |

Run 2 misses the limit of 250 ms, 0.9 s into the first host's upgrade. Its logs were not kept, so the cause is unknown. The leader's crash and the last upgrades miss the goal of 50 ms in every run.
`max_refused_fraction` was 0 in each run. That limit excludes the first 10 s and the members that an event affects, so the refusals were among those; we did not record their reasons.
The stall of a second after the last swap did not recur.

### The refusals and the stalls

The scenario's summary now lists refusals by member, reason and time. We ran a reduced upgrade four times: 10 members on five hosts, 300,000 messages/s, on 16 CPUs of a
machine whose other CPUs were saturated. Its stalls are far above those of the idle machine, so only their timing counts.

| Refusal | Cause | Now |
| --- | --- | --- |
| `TERMINATED`, on a member that leaves | By the code, the action called `leave` while the sender thread still had messages due | It stops the load 100 ms earlier. None in 60 leaves |
| `BACKPRESSURE`, 0.33 to 0.46 s after the start, on one member | The cold group has a backlog of 0.5 s. The time fits the two target delays after which a filled window counts as the capacity | 0, 4, 6 and 7 in the four runs. Only the old build runs then. The current one does the same |
| `BACKPRESSURE`, later | One, in a stall of a second | |

The host that had gone back had no warm spare processes for its second upgrade. In a run at full size, one of its members was demoted, and the live p99, which includes joiners, reached 2.5 s.
It now has such spares, and the procedure names the warm-up. That change has no figure of its own.

Most stalls began 0.4 to 0.9 s after a host's restart, when its new node entered the view, and few at a leave. The 268 ms above came at that point too.
In a profile, the optimizing compilers took 3 to 5 of the 16 CPUs throughout, in spite of the warm-up. The stalls of that run grew with the number
of recently restarted hosts: under 60, 102, 156, 110 and 247 ms of latency. That points to compilation, but does not prove it for the idle machine.

| Tried | Result |
| --- | --- |
| `drain` before each leave, and `undrain` after the join | No gain: a stall of 937 ms, against 374 without it, earlier in the same run. The joins stalled although the new node was demoted. Not adopted |
| An AOT cache for the new build's members, which `baton member` has | 164 ms, against 231 and 616 without. One run in that noise decides nothing. Not adopted, and the next thing to measure |
| A full collection for metaspace as the cause | Wrong here. A new member without an AOT cache reaches the threshold in its warm-up, and none did under load |

The leader that the scenario kills runs the old build, as does its successor, so its stall of 139 to 145 ms cannot reach the goal.

## Drain and the archive's size

Both are policy on top of one replicated list. A drained node counts as one whose module has failed, and its members are the last candidates for an archive.
Making the transition itself demote them would have frozen that rule into the level. The size cannot change to or from 1, because that value is also in the view records.
