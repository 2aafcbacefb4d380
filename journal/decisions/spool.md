# A lagging host keeps what it has received

## The problem

A lagging host received the live stream, which its log overwrote unread, and the same bytes from the archives (O51). At 300,000 messages/s that is 84 MB/s just to keep its lag. There were two cases.

| Case | What was lost |
| --- | --- |
| The node keeps up, and its applications lag, as while a joiner restores its snapshot | Everything that the log overran, after 1.5 s |
| The whole host is short of CPU time | Everything that the node skipped. On 40 machines it executed about 250 slots, and skipped 600 |

We expected the second case to need a way to stop the live stream. A run with emulated steal time showed otherwise. The host's sockets held 0 to 4 MB, and its delegate's store 60 to 70 MB: it had received
the blocks that it skipped. It could not decompress them into the log fast enough, because a backlog's blocks are filled one slot at a time, mostly by the protocol thread. The history's path then received and decompressed them again.

## The two ways out

| | Keep the blocks (chosen) | Stop sending them |
| --- | --- | --- |
| How | The delegate writes the compressed blocks to temporary files, and the members read their gaps there | While all members lag by 2 s, the other nodes send it no block, and it keeps skipping. [The patch](spool-suspend-blocks.patch) applies to 82f799e8 |
| The node's vote, lease and view | Current | As old as its last skip. The patch does not resume when a majority needs the node |
| One slow member among healthy ones | Gains | Does not gain, because the others need the stream |
| The archives | Serve only what was skipped | Serve the whole stream for as long as the host lags |
| The loss of the archives (H80) | The host has what it executed | The host has nothing |
| Needs | Up to 2 GiB of the temporary directory | A new message |

Single runs on eight cores of a shared machine: 16 members on four hosts, 100,000 FIX messages/s of 395 B that compress 2.8 times, TLS and three archives. One host's applications consume 4% for 21 s, and its link has twice the stream.
The bytes are those that the host received or wrote in the whole run, with all control traffic, for each byte of the blocks. That is 1.13 to 1.28 on a healthy host.

| | 0.4.0 | Keep | Stop sending |
| --- | --- | --- | --- |
| Within 1 s of the group after | Never: the lag rose from 19 to 23.5 s | **3 s** | 35 s |
| Bytes per byte | 1.91 | 1.14 | 1.18 |
| From the archives | 819 MB | 0 | 635 MB |
| Skips | 0 | 0 | 21 |

The prototype reached a lag of 3 s after 21 s, and stayed there for 12 s: each skip adds a second to the gap, so it rarely sees itself within its 2 s. It still had the spool, and wrote 119 MB to it.
With 2% of its CPU time too, it was 2 s behind after 37 s. The same run without the patch has no result, because that host was silent for 2 s and was evicted. We did not find out whether that was chance.

## The spool

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where? | The temporary directory, unsynced. The kernel can reclaim those pages | The node's shared memory: 25 s of the main job are 1 GB, against a goal of 256 MB per member. The data directory: no other member may read it, and its syncs would wait |
| Who can read it? | Every member of the node, through a table in shared memory | Only its writer. The delegate would have to be the proxy, or serve it over TLS on a starved host, and a takeover would lose it |
| One file, or many? | One for each 2 MiB, deleted once consumed | A ring in one file, all of whose dirty pages the kernel would write every 30 s |
| When does it start? | The delegate retains each slot's blocks until the node's members have consumed it, and writes them once they exceed half of the log | At the first overrun, which leaves a hole. Always, which costs healthy hosts 42 MB/s of writes |
| What does a full spool omit? | The newest slots. Each byte that it has is then used | The oldest. With a lag above its capacity, no byte would ever be read |
| A memory-only group? | Its delegate has the slots in memory already, and is asked first | Files, which such a group's users do not expect |

A reader waits up to 500 ms for slots that the delegate has yet to write. Otherwise a member at the spool's end would fetch each of them from an archive.
None of the rejected options in this table was built.

## A starved node

| Change | Why |
| --- | --- |
| The log keeps blocks compressed while the node lags by 1 s, or all members are overrun | The delegate only copies a third of the bytes, and the proxy's threads decompress. A lagging host had also decompressed each block twice, once into a log that nobody read |
| A paused delegate stays for 800 ms | On 40 machines a starved host changed its delegate six times in 21 s. A skip followed each takeover within a second |
| A snapshot counts only if it answers a query since the node's last progress | A third of a second after a skip, the next stale answer caused another, of about 14 slots |

A member that meets a compressed slot drops its queue, so that one proxy decompresses for all. In a shutdown and after its termination it decompresses for itself, because nobody would serve the gap.

One host's four members ran on two cores, of which a real-time process took 55% in random bursts of 20 ms on average, for 40 s at 200,000 messages/s. These are single runs while other jobs shared the machine.

| | Skips | Takeovers | From the archives | Highest lag |
| --- | --- | --- | --- | --- |
| The spool alone | 10 | 1 | 628 MB | 14.6 s |
| With compressed blocks | 2 | 1 | 75 MB | 15.4 s |
| With all three | 0 | 0 | 0 | 7.0 s |

The lags say little: an hour later the same steal time caused no lag at all, because the machine was less busy.
These three runs followed one another, with 70% taken. The later two builds also have the faster readers of the history.

| | Skips | Takeovers | From the archives | Bytes per byte | Highest lag | Lag 12 s after the fault |
| --- | --- | --- | --- | --- | --- | --- |
| The spool alone | 16 | 2 | 936 MB | 1.58 | 29.8 s | 25.2 s |
| With all three | 4 | 0 | 458 MB | 1.13 | 16.4 s | 0 |
| With all three, and no live blocks | 27 | 0 | 1,096 MB | 1.07 | 19.9 s | 1.0 s |

In the second run the spool's starved writer omitted 366 slots.

## Measured

`scenarios/lagging_host.json`, cut to 70 s, on a quiet 32-core machine: 40 members on four hosts, 300,000 FIX messages/s of 395 B that compress 3.0 times. One host has 10% of its CPU time and slow applications for 21 s,
and a link of 86 MB/s. Three alternating runs, in which every invariant held. The commit has this round's other changes too.

| | 0.4.0 | 0dc13090 |
| --- | --- | --- |
| Within 1 s of the group after | Not in 35 s: still 19.7, 21.1 and 19.7 s behind | 26, 23 and 24 s |
| The others' p99 during the fault and the catch-up | 25.3, 16.1 and 15.7 ms | 18.7, 19.0 and 15.7 ms |
| The p99 outside them | Includes the laggard | 16.5, 18.4 and 13.3 ms |
| Skips | 14, 13 and 13 | 9, 8 and 9 |

The highest latency rose to 29 to 33 s before it fell. We did not find out whether those were the lagging host's own queued sends.

`scenarios/two_lagging_hosts.json` ran only on eight shared cores, with 14 members at 70,000 messages/s and links of 20 MB/s. In three alternating runs, c07409ef was current after 25, 30 and 25 s, and 0.4.0 was still 24 to 31 s behind after 40 s.
The others' p99 was 77, 20 and 47 ms in the fault, and 123, 23 and 23 ms outside it. So one run slightly more than doubled it, and the first missed the file's limits outside the fault. That machine was too noisy to judge either.

A healthy delegate retains and releases each slot's blocks. We did not time that by itself.

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| A host that lacks the CPU time for its callbacks still falls behind | In the last run above it used 0.74 cores, and consumed 87% of the stream |
| A delegate that cannot even receive the stream still skips, and pays for what is in its sockets | At 5% of the CPU time, a skip every 2 to 3 s. Stopping the live blocks would help only there, and only by that 5% |
| No warm-up runs the spool or the compressed records | The compilers took 0.13 of those 0.74 cores, against 0.06 without a lag |
| Members in containers with separate temporary directories cannot read their delegate's spool | They fetch from the archives, as before. Not measured |
