# The stages of a message

## Problem

Four hosts took 23 ms for what a bare program does in 2.3. The only budget came from a patched build that wrote timestamps to files, and it needed one machine's clock.
An operator saw even less: with two of three archive disks at 20 ms, `status` said healthy.

## Who measures

| Option | Why not |
| --- | --- |
| Each node stamps the blocks and slots that pass it | The differences span hosts, whose clocks can disagree by more than a whole stage |
| Each stage keeps its own histogram, by block, slot or sync | The populations differ, so the stages do not add up, and the gaps between them belong to nobody |
| The delegate follows its own member's messages | A follower's ring and wake-up were two of the suspects, and a delegate may send nothing |
| Both sides sample every 1,024th sequence number, without a mark | At 50 messages/s that is one sample in 20 s |
| The sender marks the run, and its node returns the run's times in the stream (chosen) | It costs a byte per run in the ring, and about 100 stream records a second on each node |

The price of one host's view: a node that writes its own runs holds the block at once, so the block's way to the leader counts as `ordering`.
The order module and the archive's write therefore have their own histograms, taken where they run.

A sample is every nth message, with a random n that aims at 100 samples a second on each node, and it counts n times. Sampling the first message after a timer
would pick the head of each burst, which is its fastest message. The send latency histogram stays, because it counts every message, also those whose trace a takeover loses.

The checker times every delivery at every member. In single runs on busy CPUs:

| Run | Checker's p50, p99 in ms | `total` at the median host | Worst host's p99 |
| --- | --- | --- | --- |
| 6 members, 30,000/s | 38.3, 71.3 | 37.0, 68.7 | 75.2 |
| 20 members, 300,000/s, under a profiler and with 13% steal time | 68.7, 738 | 64.3, 278 | 570 |

The checker's p99 is the worst member's, and starts at the scheduled time, so it includes a sender that was late itself.

## Cost

In one profile of 20 members at 300,000 messages/s, 281 of 38,360 samples of Java code (0.7%) were in the tracers and their reports. The profile omits the kernel and the codecs,
and the encoding of the traces, which shares its code with other records. The largest part was the comparison before each callback, with 39 samples.

## Naming a cause

A member sends its node the medians of its last 3 s once a second. The node adds those of its slowest member to the status that it sends the coordinators anyway,
and the leader compares the nodes only when it is asked. So 400 nodes need no further frame, and a scrape still costs one round trip.

| Option | Why not |
| --- | --- |
| Name the longest stage | Some stage is always the longest |
| Compare with the group's own past | It needs state that survives the leader, and a disk that was always slow is never named |
| Means, which add up | On paper, one pause of 200 ms adds 7 ms to a mean over 3 s |
| Direct evidence that explains a quarter of the total, or a host far above the others (chosen) | A cause that slows all hosts equally, other than the disks and the order module, has no name |

One run of four member processes with 300 messages/s each, and three archives. A preloaded library delayed `fdatasync`, and signals stopped the starved process.

| Fault | First line of `baton latency` after 5 s |
| --- | --- |
| None, in seven queries before, between and after the faults | `1.62` to `2.83 ms; no disk, module or host stands out` |
| 20 ms per sync on a1 and a2 | `sync: 28.7 of 29.9 ms, waiting for the disk on a1, a2` |
| a3 runs for 4 ms in every 20 | It names a3, whose response time was 15.9 ms against 0.7 and 0.9 |
| `timestamp-merge` with `hold_us=30000` | `ordering: 28.3 of 36.3 ms, waiting for the order module timestamp-merge on a1` |

An earlier run shared its CPUs with several builds, so that every host took 45 to 190 ms without a fault. It named the disks and the module, and nobody without a fault.
**It missed the starved host,** whose 108 ms were within twice the median host's 72. `LatencyCauseTest` has the same faults and a slow application in the simulator.
One simulated run of 140 nodes named nobody while healthy, and then a starved host that had no response time: `vote: 17.5 of 21.6 ms`, against a total of 7.0. Only a unit test of the comparison has 400.

## Wrong guesses

**The processes of a host share `nanoTime`.** They do under HotSpot on Linux, so real runs looked right. The simulator gives each process its own origin, and showed 10 s of queueing
on every follower. A trace now carries the offset between the delegate's clock and the wall clock, which the member subtracts from its own.

**The protocol's clock can time a write.** It advances only between handlers, and real archives reported 0.01 ms. Stages use the platform's clock.

**A starved host's messages show its starvation.** Its senders stop with it, so they send only while it runs: its median was 3.8 ms against 1.9. The response time names it.

**A healthy simulated group blames nobody.** It blamed two disks, and rightly: the simulator draws each disk's latency from 0.1 to 20 ms. The test now sets it.

**Threads can be read after the load.** The senders had ended by then, and showed 0.07 cores at 300,000 messages/s. The runner now reads `/proc` before it stops the load.

## Limits

- A message has no trace if the delegate changes between its slot's execution and its durability, or if its node skips the slot.
- A member that sends nothing has no figures, so its slow application shows only as lag.
- Above 128 nodes, most have no response time, and a starved host is named only if its own messages are late.
- The report's thread times omit the threads that end during the measured seconds, such as some compiler threads.
