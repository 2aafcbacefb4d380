# 400 members on one machine

## Problem

The first run of 400 processes on 32 cores had formed 308 members after 5 minutes, at a load
average of 519. A member has 8% of a core there. An *idle* member used 15%.

All figures are single runs on virtual machines with AMD EPYC cores. "8 cores" is a machine that ran
nothing else; the 32-core machine also ran builds and simulations.

## Wrong guesses

| Guess | Test | Result |
| --- | --- | --- |
| TLS | 64 members on 8 cores, with and without it | 10.5% of a core each, against 10.3%. Not the steady cost |
| Certificate checks during formation | Profile | The TLS thread used 0.4% |
| Reflection in the service handles | `-Djdk.reflect.useNativeAccessorOnly` | 10.3% against 10.2% |
| Frames | Halved the block frames, by removing the cap on the batch interval | 10.4% against 10.5%. No change |
| The optimizing compiler will fix it | Enabled it | It took 8 s of CPU per member and was still running. Formation took 94 s against 26 s |

The profile was flat: no method above 4%. The cost follows the number of *wake-ups*, about 750 µs
each. We infer that a thread which shares a core with a dozen other JVMs starts every wake-up with
cold caches; we did not confirm that with hardware counters. The scheduler then batches by itself,
but only by saturating the machine, and a coordinator that needs 30% of a core gets its fair 8%.

## What helped

**Spacing wake-ups** (`WakeUpModerator`). The protocol thread measures how late its timed waits end,
and sleeps for a multiple of that between polls. 100 members on 8 cores, 3,000 messages/s, TLS:

| Multiple | Formation | Wake-ups/s | Time runnable but waiting | p50 at 20 s |
| --- | --- | --- | --- | --- |
| 0 | 85 s | not sampled | not sampled | 3,899 ms, with three leader changes |
| 5 | 47 s | 75 | 22% | 133 ms |
| 10 | 45 s | 72 | 14% | 180 ms |
| 25 | 48 s | 56 | 6% | 199 ms |

We chose 20, for the coordinators' headroom. With it, the first-tier compiler alone, an AOT cache and
slower heartbeats on crowded hosts, 400 members formed in about 60 s. Those four were not measured
separately at 400.

It was first on by default. Then a run of 12 members on a machine that was 39% idle showed a median
latency of up to 300 ms: the hypervisor stole 23% of the time, which also makes waits late. It then
became a switch, and was later replaced by the batch interval below.

**Removing positive feedback.** The group then ran, but any disturbance became a collapse of 35 s or
more. Each cause was a repair that adds load exactly when there is too much:

| Feedback | Evidence | Fix |
| --- | --- | --- |
| A late member asked random members for blocks, and each needed a TLS handshake | 257 connections per member, where the overlays need about 40 | Only about 32 members at a time go beyond their neighbors. The start-up transient fell from 35 s to 15 s |
| A starved coordinator pinged every late member ten times a second | 284,000 frames from one member, against 69,000 in a better run | A ping timeout that follows the response time, and a ping budget |
| Fixed relay timeouts of 15 ms started every fallback on every slot | Read in the code | `RelayTimeout` follows the time to a decision |
| An election sent 16 slots and all pending commands to everyone, on every retry | Simulator, 400 members: the candidate's uplink filled, and recovery never finished | Small opening slots, and retries only to missing voters |

The first fix went too far: after 45% of the members crashed, 4% of the survivors had no live
neighbor and almost never asked anyone else. Neighbors now answer even when they have nothing, so
their silence is evidence.

## Second attempt: the full load

With [shared memory](shared-memory.md), bytes are no longer the limit. `one_machine_400.json` still needs
120 million deliveries a second, and a member has 80 ms of CPU a second: 267 ns per delivery, for everything.
These are single runs of 100 members on two hosts, on separate 8-core machines, with FIX and TLS.

| Design | Offered | Result |
| --- | --- | --- |
| Shared memory alone, C1 | 30,000/s | Under 2,000/s for 8 s, then 20 s behind |
| And [a warm-up](member-jvm.md) before joining | 25,000/s | Median 181 ms, p99 317 ms |
| And a batch interval of 36 ms instead of moderation | 25,000/s | Median 81 ms, p99 233 ms |
| The same | 100,000/s | At most 84,000/s |
| C2 for the delivery loop only, by compiler directives | 150,000/s | 100,000 to 190,000/s from 25 s on; never caught up |
| C2 for everything, at low priority | 100,000/s | Caught up after 45 s. The processes needed 3 minutes to start |

A cold JVM needs seconds of CPU, which is half a minute at this density. That is why the warm-up exists.
The batch interval makes all members work in the proposer's ticks: a member wakes for a slot and its decision,
sends its run then, and lets its timers wait for those wake-ups. Moderation had delayed every hop instead.

## The limit

| Per member | ms of CPU a second |
| --- | --- |
| Protocol thread, at 15 to 20 slots a second | 18 to 31 |
| Load generator | 3 to 5 |
| Delivery at 300,000/s, extrapolated from the best rate seen, 165 ns each with C2 | 50 |

That is all of the 80 ms, with ticks of 50 ms, and a p99 of 50 ms would need ticks of about 10. A thread that
only reads a counter and sleeps costs 80 µs per wake-up here. 30 to 40% of a delivery is the recorder's checksum
of the payload. Pursuing the target means that followers must not run the protocol at all: one member per host
would vote for the others, and their delivery threads would follow a log in shared memory.

With C1, which starts fastest, 400 processes on 32 cores held 50,000 messages/s with the archive, at a median of
308 ms and a p99 of 680 ms, while other work used a third of the machine. The [baseline](baseline.md) held 5,000.

## Third attempt

With [bounded backlogs](backlog-control.md), C2 for only the hottest methods, priority for the protocol thread and twice the
batch interval, the 400 members kept every promise under the full offered load, and delivered half of it: 148,000
messages/s, and about 180,000 at the peak of a ramp. A delivery took 143 to 200 ns, of which 36 to 39% was the recorder's
checksum. The protocol threads took 11 to 13 of the 32 cores. Blocks of 512 KB did not help.

## Fourth attempt: followers

With [nodes](node-memory.md), only one member of a host runs the protocol. **The target is still missed.** All figures are single runs at 12.5 members per core,
with FIX payloads (mean 394 B, compressed 3 times), TLS and three archives. Most are of 200 members on 16 cores, while builds and simulations saturated the other 16.

A mock follower came first: the real memory, delivery loop and recorder, without senders or a protocol. It took 220 ns of the 267 per delivery with slots
of 20 ms, and 240 with slots of 10 ms. Each of these changes was measured by itself there, with 36 followers on 4 cores:

| Change | Delivery thread, ns per message | Kept |
| --- | --- | --- |
| [No copy of the payload](application-threads.md) | 172 to 138 | Yes |
| Loading every sender's state in one loop before a batch | 115 to 103 | Yes |
| Huge pages for the log, by `MADV_COLLAPSE` | 115 to 102, and 124 to 112 | No: the call can compact memory on the protocol thread, and the p99 doubled |
| Touching the payloads ahead | 115 to 125, and 124 to 129 | No |
| `-XX:UseAVX=2` | 173 to 181 | No |
| The default inlining limits | 173 to 161 | No: in real members C2 then took three times as long |

The wrong guess was that the roofline program, at 13 cores, left room for the rest. Its wake-up runs one small loop. A real follower's runs a few hundred methods
of C1 code from cold caches: about 200 µs on the node thread and 100 µs on a sender thread, with a flat profile.

| Run, with 300,000/s offered | Delivered, thousands/s | What limited it |
| --- | --- | --- |
| Slots of 6 or 12 ms, with or without coalesced wake-ups | 110 to 160 | Node threads took 18% of the cores, senders 10%, C2 13%. Other jobs used the cores too |
| Slots of 10 ms, applied every 25 ms; a lower priority for followers | 160 to 200 | The window of 150 ms was shorter than the loop. 15% idle |
| The same run with a window of 350 ms, applied every 15 ms | 309 for one second | 6% idle |
| Slots of 20 ms, a window of about 1 s | 20 to 220, four takeovers and six evictions | The first takeover coincided with a collection. We infer that its safepoint waited for a delivery thread at nice 12 |
| A window of 400 ms; a delegate's threads keep their priority, followers' callbacks at nice 15 | 190, then 40 to 110 | The pace skipped followers that waited for a core. They read from the archives, and decompressed by themselves |
| Slots of 40 ms, callbacks at nice 9, a pace that waits 1.2 s, 2 GiB of retention; C2 thresholds times 20 | 199 on average, through six swaps and the leader's crash | Deliveries took 200 ns, with small methods not inlined. Those thresholds were dropped |
| The same with the default C2 thresholds, and no events | 260 on average | Deliveries took about 140 ns. C2 started only after 2^18 calls, to spare its CPU time |
| The same with 2^16 calls again (chosen) | 316 on average; caught up after 26 s, then a median of 190 ms and a p99 of 290 to 350 ms | Deliveries took about 120 ns. 0.03% of the sends met backpressure |
| The same with slots of 60 ms | 302 on average; a p99 near 1 s from 15 s, then a median of 245 ms and a p99 of 310 to 370 ms from 24 s | 19% idle at the end, but the leader changed five times without a fault |

The last two rows change one option each. The others differ in several, so they do not give each one's own gain. Two more things failed:

- Wake-ups that only acknowledge, with the slots applied later in batches. The node thread still took 13.5 ms a second at 85 slots a second.
- With slots more than 12 ms apart, each send woke the node thread, which preempted the sender and forwarded one message. Both threads woke 190 times a second.
  A send now waits for the next slot.

At half the load, 100 members on 8 cores with slots of 30 ms settled at a median of 73 ms and a p99 of 110 to 190 ms, 20 s after the start. At the full load, the first
two seconds delivered at most about half of the load, while the window grew and the delivery loop was compiled again.

What is left to try: one thread for reading and delivering, a follower's path that is a single compiled loop, and acknowledgements from a rotating majority.

## Fifth attempt: the start, and the compilers

With one wake-up for each slot, **the target is still missed, by more than half.** All figures are single runs.

### The warm-up

The warm-up had grown with the work on takeovers, and 400 processes started at one a second. One process took 16 CPU-s on a busy machine, of which 3.1 were C1 and 3.7 C2. It ran three delegates, which 49 of 50 members never become.

| Warm-up on a crowded machine | CPU-s of one process | A start on 16 CPUs | Under load |
| --- | --- | --- | --- |
| Five members on three nodes, with lower thresholds for a slot's code | 16.3 | Not run | |
| Two members on one node, 72,000 messages, and no such thresholds | 6.3 | 150 members in 79 s | `recordDelivery` and `enqueue` hit uncommon traps in the first two seconds, and `deliverRun` was not compiled yet. C2 took 0.4 s in each process |
| 218,000 messages, and no speculation (chosen) | Not measured | 120 members in 109 s, beside builds | In a group of six, no trap. C2 still compiles the code of a batch |

No speculation costs a delivery 5%. The compilers have the priority of `shared-cores.options` again, because a delegate now has more to compile after it has joined.

### Under load

| Run at 300,000/s offered | Delivered | Where the cores went |
| --- | --- | --- |
| 150 members on 12 CPUs, with the second warm-up | 168,000/s, and 110,000 to 220,000 in a second run | Of 11.5: callbacks 5.2, compilers 1.5, senders 1.3, delegates and their workers 1.8, node threads 0.7 |
| 120 members on 10 CPUs, with the third, [huge pages](huge-pages.md) and the [cheaper recorder](harness-cost.md#a-second-pass) | 135,000 to 200,000/s | Of 9.8: callbacks 3.7, compilers 1.7, senders 1.1, delegates and their workers 1.7, node threads 0.6 |
| `one_machine_400.json` on 32 CPUs, with the third warm-up, huge pages and that recorder. The hypervisor took 9%. The processes started in 188 s | 70,000 to 195,000/s for 47 s, and **none from second 52** | Of 27.6 in seconds 24 to 28: callbacks 12.1, compilers 3.9, delegates and their workers 3.7, followers' protocol threads 2.2, senders 1.9, node threads 1.8 |

The reduced runs are harder than the file in one way: they generate and compress the same load on a third of the CPUs. They do not show a gain in the rate from these changes.

In the full run, all hosts were equally slow, but some followers fell out of their log and read the history. On the ten members that we profiled, that took several times the CPU time of their callbacks, in code that no warm-up covers.
After two changes of the leader during swaps, deliveries stopped, and a member logged that nobody who might hold its gap answered. The result of the invariants was not kept. That build preceded later changes of catch-up and flow control, and the run has not been repeated.

### What stands in the way

A member has 80 ms of CPU time a second. In the reduced runs, a delivery took about 135 ns in its loop, which is 40 ms at the full rate. Its wake-ups, its sender, its node thread and its share of the delegates took another 40 to 45, before any compiler.
So the machine is saturated before a swap begins, and a swap cost the deliveries of about half a second. The p99 allows 0.8 s for the start, six swaps and a crash together.
