# Gaps, and one reader of the history

## Problem

No node's work or memory may depend on another node's lag. A fixed log overruns a slow member, and a lagging node skips ahead, so a member's
stream can jump. Before, a member saw every slot, and only its application's queue could [drop some](catch-up.md), at three limits. A memory-only group could drop nothing.

## Crossing a gap

| Option | Consequence |
| --- | --- |
| Replay the gap through the member's protocol side | The archives lack the slots without events and the states with only new roles. The member could not vote until it had caught up |
| **Jump the protocol side, and give the gap to the application alone** | One record has the position, the state and each sender's last sequence. Modules already compare states, so they needed one new notification |

The record's position need not be durable. The gate holds it like an admission, and an archive member restarts through the path of a replacement, which can fetch
the undurable entries. Requiring a durable position would have made each producer keep an older state.

Filling an archive's gap was rejected on paper: a lagging archive would report nothing until it had caught up, and a new archive counts at once. The existing copy of earlier segments fills it later.

A slot that was omitted, overrun or dropped is now the same thing. `BacklogMemory`, `SlotCopies`, `BacklogUsage` in the reports, and the leader's rules on it are gone. One limit remains, for the member's own memory.

**Leaving.** A leaver used to stop dropping, and to leave once its gap had closed. With a fixed log, the gap of a slow application never closes. So the group removes it at once, and it
keeps running as a follower until its application has everything. The entry whose state lacks it ends its gap. A shutdown still waits for gaps, because no source remains afterwards.

**An unreadable gap does not end the member.** Terminating at the answer "not retained" would give a quicker error, but after a crash of all archives the group may need that member's vote.

**What got worse.** An evicted member used to copy its backlog out of shared memory. It now delivers only what the log has not reused, which widens [O22](../bugs/eviction/O22-backlog-at-termination.md).
Letting it fetch first would delay its notice by the time that a starved host needs for the gap.

## Memory-only groups

| Option | Consequence |
| --- | --- |
| Three keepers | A 1 s pause of those three, while the majority continues, leaves slots that nobody has |
| Three keepers, for which the pace waits | A starved keeper slows the group until a replicated role moves |
| Every node keeps `retentionBytes` | 2 GiB on every host |
| **Three keep what a member lacks, and every delegate and standby at most 3 s of it** | Whoever executes a slot keeps it. A function of the membership names the three |

The copy is made where the slot is released, not in the background: a background copy of a paused member would find its log overrun. The three are therefore followers. We did not time the copy.
The first version kept 120 s whether or not anybody lagged, which filled 2 GiB on three members. The leader's checkpoint now names the lowest consumed slot. A leaver sends no reports, so a departure or its reads suspend the freeing.
The 3 s age only with traffic, because otherwise a stall of minutes would expire what every blocked application still needs.

Three mistakes, all found by simulations:

- One node had only two keepers, its delegate and its standby. When both were paused in turn, a third member that had run all the time had nothing.
- The long keepers were the standbys, so each takeover moved them, and a reader that had skipped those states did not know whom to ask. They are now independent of takeovers, and a reader asks all members of their nodes.
- Joiners became long keepers and crashed. The reader waited 5 s for each silent one, and the 3 s of the only complete copy expired meanwhile. Long keepers are now voters, a silent source is left after 1 s, and nothing expires below 64 MiB.

**Keepers that crash one by one** (L30, found by a model-run audit). A new keeper copied nothing, so four crashes, each after the previous removal, left two laggards whose gaps nobody had. A long keeper now copies
the unconsumed slots that it lacks; `LostGapTest` fails without that. Crashes that outrun the copy still lose messages. A removal that waited for the copy would break its 5 s, and counting only members without gaps as survivors
is a change of the quorum that we have not modelled. A member of a memory-only group now terminates once its gap has been denied for 10 s, so that such a group ends instead of hanging.

## Speed

A host that was starved for 35 s at 300,000 messages/s must read 60 s of traffic in 25 s: 104 MB/s compressed, and 275 MB/s decompressed. The proxy sent each batch to each member over TLS, through temporary
files on both sides, and each member decompressed it on its delivery thread. For ten members that is 1 GB/s through one protocol thread, which we did not try.

| Option | Consequence |
| --- | --- |
| Members deliver from shared batches in place | Pins across processes, and a stopped member holds the ring |
| A file for each batch | Allocates 275 MB/s of shared memory, which is what made the old log collapse |
| **A lossy ring, from which each member copies and verifies** | No pin. A second writer or a late reader fails a checksum, and that member fetches for itself |

Single runs with real processes, TLS and FIX messages of 395 B, on four shared and saturated cores, with the backlog's limit lowered to 16 MiB. Four applications of one host consumed 5% of 50,000 messages/s for 30 s.
They then read about 250,000 messages/s each, or 100 MB/s, and recovered in 7.2 s.

| Thread | Share of a core while they caught up |
| --- | --- |
| The proxy's background threads | 32 to 38%, of which about 60% was zstd in a profile of a second run |
| Another member's copy from the ring | 5 to 6% |
| The source's reads, and its protocol thread | About 7% more, each |

So ten members cost little more than four. But the proxy's steps were serial, which by these figures ends at about 750,000 messages/s, just what the target needs. A reader now decompresses up to three batches at once,
if their downloads are fast. The proxy had also been the node's delegate by chance, and no longer can be.

In one run of `starved_open.json` on 32 cores, two hosts of four members caught up 13 s after their 35 and 31 s of starvation. The median p50 was 60 ms meanwhile, against the usual 29. That machine was nearly saturated,
and we have not separated the sources' share of that from the laggards' own CPU time. Hosts of ten members, and a third of the hosts at once, were not measured.

The budget of a source is a duty cycle, not a rate. A rate that protects a slow machine would stop a reader of incompressible traffic, 235 MB/s, from ever catching up. We left the 2 MiB in flight:
at a round trip of 1 ms they allow 2 GB/s, and more would only lengthen the queue in front of the live traffic.

`membersAtDifferentPositionsCatchUpOnNearlyFullLinks` was an expected failure, and passed from the first version with the ring on. We did not isolate the cause; reading ahead keeps the link busy.

## Tests

`StreamGapTest` has the scripts, and `simulate --gaps` the seeds. The first logs of those seeds had 640 KiB. That is too small for their largest blocks: 16 of 60 seeds stalled or ran out of space, without a wrong delivery.

**Every node keeps the backlog after all.** With only three keepers, L30 lost messages that the laggards' own nodes had received and then expired, which release 0.3.0 would have kept. So the expiry of 3 s is deleted, and every
delegate and standby keeps whatever is unconsumed. The expected failure of L30 passes unchanged. The price is that in a memory-only group each node's memory depends on the lag again, up to `retentionBytes`. It is compressed and outside
the shared log; its effect on the rate beside a starved host is not measured. A group with an archive is not affected.

What is left needs the crash of every node that ever received a message, before a node that skipped it has read it. No design without a disk keeps that message. The laggards then terminate, and
`groupOfLaggardsWhoseGapsAreLostEnds` now makes their nodes skip in order to reach that. Seed 5104127 shows the milder case, H80: the holders of a gap were a minority, and two running members were evicted.

**A starved host read its gap at 120,000 messages/s** on 40 machines, with idle cores. Reading ahead required a download below 100 ms, so there each batch was downloaded, decompressed and consumed in turn. The limit is now the 500 ms
at which the batch shrinks. That cause is read from the code, and the gain is not measured. Downloads are still serial, because only a reply names the start of the next batch.
