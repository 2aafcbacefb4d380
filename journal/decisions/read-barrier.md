# The read barrier

## Problem

For a linearizable read, a model-written trial of 0.3.0 multicast a marker: 8 to 30 ms, archived, and delivered to every member. `hasMajority()` was no substitute,
because it stayed true for 3.4 s after a cut.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| A lease | No round trip, but it depends on clocks, and a paused process outlives it |
| Raft's read index: the leader confirms its round with a majority | A second quorum argument, across epochs, weighted votes, relays and takeovers. It needs the same round trip as a slot |
| One `Command.Barrier` per member, as `resolve` had | 400 readers would send the leader 400 commands per round, and its pool merges in quadratic time |
| **One `Command.Barrier` per node** | Chosen. `resolve` now uses it too |

The argument is that of the log alone, so `model/` has nothing new. A slot that was decided before the call has all its predecessors fixed, and
none of them can contain a command that was created later. The command's slot therefore follows it, and the member waits until its application has consumed the slot before that one.

Three details carry the safety:

- A request that arrives while a command is in flight waits for the next one, in the member and in the node. The planted bug `BARRIER_JOINS_RUNNING_ROUND` breaks that, and seed 3 finds it.
- The command's sequence contains the node's term. Otherwise a successor could take its predecessor's undecided command for its own. A deposed delegate's answer is a record of the stream, so its failed commit discards it.
- The completion is a step of the delivery queue, and no comparison with the consumed slot: after `close`, that position advances over dropped callbacks.

The majority lease only fails a barrier, and never completes one. A barrier's slot is not archived, so an idle group syncs nothing for it.

## Measurements

docs/time-and-reads.md has the latencies: about a third of a message's, in Java. Python adds about 0.1 ms to C.

`LinearizableRegisterTest` with `-Dregister.rounds=9`, on six processes in three network namespaces: 18 pauses, 9 one-way and 9 two-way partitions, and 34 completed swaps.
The 7,817 accepted writes and 30,314 reads through the barrier were linearizable, and 1,839 barriers failed with `NO_MAJORITY`. The same check found 3,996 violations
among the local reads of that run, although those asked `hasMajority()` first.

## What remains

- A barrier can take two rounds, if its node has one in flight.
- In a busy group a follower wakes for durable slots, so it sees the answer only after the next sync.
- The latency under the full load, and with 400 members, is not measured.
