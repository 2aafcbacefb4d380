# What a turn and a slot cost

## Problem

Shorter timers had made latency worse, because the delegate's protocol thread was 90% busy. Half of its profile was flat Java, and its young collections set the p99.

## Method

async-profiler on delegates of 32-core virtual machines that also ran builds, with 0.3 to 2.9 cores of steal time. Each figure is from one run. Shares are of the protocol
thread. No change below was timed by itself, because each is smaller than the noise between runs.

## What the profiles showed

| Work | Share of a leader: 12 members, 30,000/s, first-tier compiler | Change |
| --- | --- | --- |
| A member's details, built and compared twice in each turn, with streams over the voters | 7.3%, and 12% of the allocation | Once, after the frames have left. The former identities are cached |
| The leader's tick, of which half chose the archive members again | 5.0%, and 14% of the allocation | A stable group chooses them every 100 ms, and not every 20 |
| The records for a successor: two sorted trees of slots, and five record comparisons in each turn | 4.3%, and 8% of the allocation | A queue, and values that keep their identity until they change |
| Alarms in a tree and a hash map | 1.1% | One short sorted list |
| A state transition for each slot with a credit | 0.5% | None for such a slot |

Later profiles added smaller ones: an archive listed its jars three times per slot (3 to 4%), each block's route was decoded again, the vote tally sorted all members for each slot,
and the size of the held runs was summed over all senders for each slot.

A profile of 400 simulated members found the one large cost. Every change of the group's state, and so every step of a swap, looked up each node's successors in a new list of all
members. That was 16% of the whole simulation while the group formed. It is a hash lookup now, and runs only if the membership has changed.

## Collections

A young collection took 8 to 12 ms every 1.1 to 1.7 s at 300,000/s, where the release had 3 to 5 ms. Its survivors were the tail for repairs: about 20 objects for each slot and each
block, for over a second. Executed slots now keep only their encoding, and the tail only a block's buffer, after which a collection took 5 to 11 ms, mostly under 8. The tail of a healthy group has since become empty.

These pauses, on each of ten delegates, are the one cause that we found for the rise of the p99 at 150,000/s after the fixed log, from 31 to 36 ms to 63 to 71. We did not repeat that scenario,
so we do not know how much of it they explain. Snapshots for skipping were under 1% of the time and of the allocation.

## Wrong guesses

| Guess | Result |
| --- | --- |
| A few methods dominate | None of ours had over 2% by itself. Encoding a successor's record of some hundred bytes took about 35 µs, and interface calls 5% of the thread. We infer cold caches; the machine has no hardware counters |
| Huge pages remove that | Collapsing the heap, the code cache and the metaspace of two of four running delegates saved them 5% against the other two |
| Service dispatch and the codec are expensive | Each is about 2%. They are unchanged |

## What is left

**A slot is not several times cheaper, and still allocates.** The changes remove about a seventh of a leader's profile. A busy delegate allocated about 28 MB/s after them, as before, spread over
calls, buffer views, boxed sequences and records, none above a fifth.

A leader of 16 nodes spends 30% of its time in socket writes, and 14% in reads and waits. So the number of frames matters more than the Java between them: see [batching](batching.md).
A successor's record still lists every sender's last sequence for each slot, which is 2% of a simulation of 400 members.
