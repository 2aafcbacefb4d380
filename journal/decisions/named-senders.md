# Named senders

## The problem

A model-run evaluation built an order gateway on release 0.3.0. To double no order, it needed its own log and a replicated high-water mark for each gateway,
because the ids of `resolve` change with each incarnation and expire. That construction also cannot fence: a paused gateway that resumes interleaves with its standby.

All 400 gateways may use a name for each of 300,000 messages a second. Nodes order runs without decompressing them, and hash the `GroupState` whenever it changes. Neither may become work for each message.

## The design

| Question | Answer |
| --- | --- |
| Who removes repetitions? | The owner's member. While it is the only owner, it knows the last number, so no node looks at a message |
| Who fences? | Every node's filter, from the run's header: the id of an ownership, and the run's last number. That is one lookup and one store for each run |
| How is a name opened? | By a run in the member's own sequence. It is thereby executed once, in order with the member's earlier messages, repeated by the outbox, and answered only when durable |
| Where is the table? | Beside the `GroupState`, in each record that starts something: `EpochStart`, a node's snapshot, a gap and an archive's snapshot header |
| How do members follow it? | The node's decisions are slot events, which are archived. The durability gate and a restart apply them and the run headers to the same `NameTable` class |
| How does a reader get the name? | From a prefix in each message, so history, subscribers and `archive read` need no table |

A fenced run is not among a slot's delivered runs, so no reader of a slot decides anything again. That is why all replays agree.

## Options that lost

None of these was built. They lost on paper.

| Option | Why not |
| --- | --- |
| Numbers in the `GroupState` | Each slot would encode, hash and publish the state |
| Opening as a `Command` | Commands are lost, repeated and late. A late one would fence the next owner, or revive a retired name, unless the state kept a request counter for each member |
| The old owner releases the name, or is evicted | No run is ever dropped, which is simpler. But a standby would wait out its primary's pause, for up to 2.5 s, and that is when it is needed |
| A name as a virtual sender, with its numbers as sequences | No gaps in numbers, no order between a member's names, and credit and acceptance for each name |
| Filtering in a wrapper of the application | Dropped messages would take indexes, and subscribers would need state |
| Only archives follow the table | A new archive starts at the durable point, before the slot that told it the numbers, so it would have to undo runs, openings and retirements. Following forwards costs every member one store for each named run |
| The name once in a run | Credit splits a run after any message, and a follower extends its open run in shared memory. The prefix costs 9 bytes and the name: 23 bytes, or 6% of a FIX message, in the benchmark below |

## Holes

A high-water mark confirms any number below it, sent or not. If 5 is refused for backpressure and 6 passes, 5 is lost without an error. The owner therefore remembers
its refused numbers, and lets no higher one pass. Remembering only the first is not enough: 5 and 6 are refused, 5 is repeated, and then 7 would pass 6.
It also remembers its last 1,024 gaps, so two threads that overtake each other get a refusal. After a crash, only the mark is left.

A member that skips slots sees only the table after them. Each ownership therefore records which earlier one sent its opening number, which gives the fenced member its exact end.
After two later owners have sent, or a retirement, it is gone, and the result is `Unknown`. Keeping every end would be unbounded.

On the socket, the client numbers its frames before it knows their results. So a repetition and a send under a fenced name also take a sequence, as a message without a payload.
That made them runs without an index, which [exposed an assumption of the credit](../bugs/flow/credit-of-dropped-runs.md).

## Measurements

40 members on four hosts of one 32-core machine, 300,000 FIX messages/s of 395 B, compression ratio 3.0, alternating runs of commit 92c28ced. In the named runs every message has a name of 14 bytes, and every receiver reads it.
The hypervisor took much of the CPU time, so **the latencies are inconclusive**. All invariants held in all runs.

| Run | Steal | p50, ms | p99, ms | CPU seconds per million deliveries |
| --- | --- | --- | --- | --- |
| Unnamed | 49% | 633 | 9,060 | 0.95, at only 258,000/s |
| Named | 32% | 36 | 116 | 1.12 |
| Unnamed | 39% | 32 | 83 | 1.03 |
| Named | 4% | 4.8 | 21.6 | 1.29 |
| Unnamed | 1% | 4.5 | 9.0 | 1.21 |
| Named | 22% | 17 | 40 | 1.23 |

The two quietest runs suggest 6% more CPU time, like the added bytes. In the named one, most of the higher p99 is in the sync stage. The cost to a group without names was not measured by itself:
its blocks are unchanged, and it has one more comparison for each send and each delivery.

One member's sends through the Java API: four members in one JVM on two nodes, with TLS and archives, random payloads, 16 cores of a shared machine.
Each figure is 1.2 s of sends; these are the second and third rounds, since the first includes compilation.

| Sends | 200 B, million/s | 64 KiB, per second |
| --- | --- | --- |
| Unnamed | 1.69, 1.85 | 5,369, 5,311 |
| One name | 1.63, 1.62 | 4,669, 4,644 |
| One name, a gap after each number | 1.67, 1.88 | |
| Ten names in turn | 0.54, 0.48 | |
| Repetitions | 8.1, 6.6 | |

An opening took 2.3 to 2.4 ms at the median, and an unnamed send 1.9 to 2.0 ms. Python's `benchmark.py`, one run each on the same cores, unnamed and named:
121,000 and 141,000 messages/s of 200 B, 5,152 and 5,660 of 64 KiB, and 375 and 331 of 1 MiB. The differences have both signs, so they are within the noise of one run.

Gateways that resend from their logs were killed 100 times in each of two runs of `test_named_senders.py`, and no order was doubled or lost. The first had 1,334,755 orders and the test's three faults.
The second had 1,641,574 orders, and each kill also took the member's JVM.

## What stands in the way

- Names in turn make each message a run, with 48 bytes of header and 32 in the node's stream. One member then reaches under a third of its rate, which is still above the whole group's load.
  A table of names for each run would lift that.
- Named sends of 64 KiB were 13% slower in Java, and not in Python. The cause is not known.
- A node saves all numbers with each turn that executes a slot, also those of idle names. That and the size of an `EpochStart` are why the limit is 4,096.
- The checker records an event for each named delivery, so scenarios at full load cannot use names. The benchmark above used a patch that takes numbers as sequences.
