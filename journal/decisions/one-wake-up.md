# One wake-up for each member and slot

## Problem

Nine of ten members are followers, so their cost for each slot limits how often a machine can afford one. A slot woke a follower's node
thread twice, to acknowledge it and to deliver it, and that thread then woke the delivery thread. A send waited for the next of those wake-ups,
and crossed two node threads.

A profile of 20 members on 4 hosts at 300,000 FIX messages/s, on 16 CPUs of a busy 32-core virtual machine, showed for each follower:

| Thread | Runs a second | µs each | Cores of all 16 |
| --- | --- | --- | --- |
| Node | 554 | 141 | 1.25 |
| Delivery | 184 | 371 | 1.09 |

The node thread cost more than the callbacks. A quarter of it was the futex call, and the rest was flat.

## Acknowledgements

A node's vote counts the voters that have run since it got the slot. The acknowledgement carried no data: the slot is in shared memory anyway.

| Option | Verdict |
| --- | --- |
| The wake-up that delivers a slot acknowledges the next | The two events are not simultaneous, so one of them waits for up to an interval |
| Acknowledge beside the sync | It leaves the serial path, but needs its own frames and a new quorum rule |
| A lease: count every living voter with a recent heartbeat | Safe for the order and for durability, and the least code. But a paused majority would accept sends for 140 ms, which `majority_required` forbids |
| **Ask the kernel whether the node thread is waiting** | The same rule, without a wake-up |

`FUTEX_REQUEUE` from a futex to itself wakes nobody, and returns the number of waiters. It took 0.9 µs in a C program. A signal that stops or kills a process
takes its threads out of that queue. So "is waiting" is the observation that `node-vote.pml` calls an acknowledgement, and the vote leaves in the turn that holds the slot.
A node thread that is running at that moment counts with its next heartbeat, which also covers a kernel that returns no count.

One thing is weaker. A signalled thread leaves the queue only when it gets a CPU: after 0.9 and 2.1 ms in that program. Until then it counts, whereas it could
not have written an acknowledgement. The checker allows 20 ms for the time of a fault.
A process that is halted without a signal stays in the queue, so [the review](review-of-the-short-path.md) added a bound by its heartbeat.

## Delivery

The delivery thread now waits on the node's futex, reads the log, and runs the callbacks. A callback that blocks must not delay the acceptance of sends, or it could wait for itself.

| Who reads during a callback | Verdict |
| --- | --- |
| The node thread, on a timer | A timer of 2 ms costs as many wake-ups as it replaces |
| The node thread, if a timer of the delegate finds the member late | One more timer, and a delay for each send that a callback awaits |
| **The node thread, if the member's word says that a callback is running** | No timer. Each slot wakes exactly one of the two threads |

The node thread fell from 554 to 41 runs a second. Reports are written after the callbacks, at most every 4 ms.

## Sends

A run is never split or merged, so its sender must know its end.

| Option | Verdict |
| --- | --- |
| Forward each send as a run | Tried in the latency study: p50 rose from 7.4 to 8.9 ms |
| Forward if the ring is empty, and otherwise later | All but the first message of a burst wait for the next send or slot |
| Let the delegate cut runs, and the filter trim overlaps | Changes the archive's format |
| **The sender extends an open run, and the delegate seals it** | Both compare and set the ring's end, so the sender learns the boundary from its failure |

A message is visible to the delegate when `offer` returns, and a batch has one run for each sender. An extension allocates nothing. Senders signal only
after the outbox has found the rings empty, and make a system call only if the delegate sleeps. The payload is copied as often as before: the ring cannot be the send buffer,
which is larger and must outlive a takeover.

## Gains

Three alternating runs on a quiet 32-core AMD EPYC virtual machine: 40 members on 4 hosts, 300,000 FIX messages/s (mean 395 B, compressed 2.9 times), Zipf senders, TLS and three archives.
All invariants held. The first run before the delivery and send changes had 7% steal.

| Change | p50, ms | p99, ms | CPU-s per million deliveries |
| --- | --- | --- | --- |
| Before the delivery and send changes | 12.8, 7.5, 8.0 | 33.0, 16.5, 18.0 | 1.60, 1.64, 1.67 |
| With both | 6.4, 6.2, 6.1 | 15.3, 13.5, 14.8 | 1.55, 1.47, 1.53 |

They were not timed separately, but their stages were. The send path's p50 fell from 1.5 to 2.3 ms to 0.8, and the delivery's from 0.6 to 0.8 ms to 0.4.
Node and delivery threads together fell from 7.7 to 8.7 cores to 5.9 to 6.1.

The next rows are single runs on the busy machine, in which every second follower had the option, so both halves met the same noise.

| Option | µs for each wake-up, without and with | Kept |
| --- | --- | --- |
| C2 for the follower's packages after 4,096 calls, instead of 65,536 | 147, 101 | As a lower threshold for [all code](member-jvm.md) |
| Transparent huge pages for the heap and the code | 226, 236 | No |

Arrays instead of a tree for the log's segments, and a record type that lets a follower skip other members' traces, addressed 3 to 4% of the delivery
thread's samples. Reading the log was still 29% of them afterwards, so their 75 lines were removed again. The change of the acknowledgements was not timed by itself.

## What stands in the way

- **The roofline is still a third of the cost.** A bare program that wakes every 1.1 ms and checksums the same messages took 4.5% of a core for each member, in one run on the busy
  machine. The delivery thread, with the checker's recorder, took 14% in the runs above. The whole group's 1.5 CPU-s per million deliveries miss the goal of 0.6: the
  delegates' protocol threads and workers alone take 0.55, and the load generator 0.27.
- **Cold caches.** The wrong guess was that the kernel, monitors or allocation made a wake-up expensive. The futex call is 6 to 11% of the delivery thread, entering monitors 2%, and
  allocating under 3%. Reading the log is 27 to 29%, spread over a hundred methods, and one call of `Runtime.maxMemory` took about 2 µs. The callbacks are 40%.
- **A slot still allocates:** its records' buffers, its `ExecutedSlot` and its run. A sampled run in C1 code showed about 2 KB for each wake-up of the
  delivery thread. At 1,000 wake-ups a second that would be one young collection in 20 s, so nothing is pooled.
- **A sleeping delegate is woken through its node thread,** because `epoll` cannot wait for a futex. A FIFO beside the node's file would save that hop, which only the first
  message after an empty batch takes. In an idle group, a run of that thread took 0.1 ms of a latency of 8, so the FIFO was not built.
- **Idle members.** In a new group of nine, a follower took 1.6% of a core without its compiler. Half of those were standbys, which look at their delegate every 10 ms.
  A delegate took 12%, with 257 turns a second for its timers and frames.
