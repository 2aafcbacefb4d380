# History checking

## Problem

Every invariant must be checked for every member, including those that crash, in runs of 400 members at 300,000
messages/s for 80 s. That is 9.6 billion deliveries. The whole delivery path has 1 µs per message, the machine has
80 GB of disk, and the record must survive SIGKILL.

All timings below are from a shared 32-core AMD EPYC machine with a load average of 20 to 400, so they are upper bounds
and vary by a factor of 2.

## What to record of deliveries

Only the last option was built. The sizes of the others are arithmetic.

| Option | Size for that run | Verdict |
| --- | --- | --- |
| Every member logs id and hash of every delivery, 16 bytes | 154 GB | Does not fit. |
| Every member logs one byte of the running hash | 9.6 GB | 120 MB/s of dirty pages beside the run. |
| Running hash at fixed indexes only | 50 MB | Misses what a crashed member delivered after its last checkpoint, which is exactly where uniform order breaks. |
| Also, a few fixed members log everything | 100 MB each | A scenario can kill those members, and they become the slowest ones, which is what limits measure. |
| Also, each chunk of 4,096 indexes is kept by at least 8 members, chosen by rank in the view; everyone keeps its last 4,096 hashes | 0.8 GB | Chosen. The cost is even, and the keepers change with the view. |

A crashed member's last hash is compared with a keeper's hash at the same index. If all keepers of that chunk die in it
too, the report says that the tail is unverified. Views of up to 15 members keep everything.

Payloads need no reference sequence at all. The sender logs a CRC32C per send. Each receiver keeps, per sender, the last
sequence number and the sum of a hash of (sequence, CRC), in one aligned 8-byte cell, so a kill cannot tear it. The
checker compares the cell with a prefix sum of the sender's log. This also catches a payload that is wrong on all
members alike, which equal running hashes cannot. The cells travel in the snapshot, so joiners are covered from index 1.

A send is logged before the call and its result after it. A lock around both would have been simpler, but would have
serialized the concurrent sends that the product must be tested with. For sends interrupted by a crash, the checker
tries their possible orders.

## Cost

One thread, 400 senders in runs of 8, 408-byte payloads, a mapped file, 30 million deliveries per figure.

| Version | Per delivery | Allocation |
| --- | --- | --- |
| First version, direct buffers | 120 to 151 ns (177 ns once) | 0 |
| First version, read-only heap buffers | 183 to 229 ns | 424 bytes |
| Heap payloads copied to a scratch array | Like direct buffers | 0 |
| No lock per delivery | 88 to 114 ns (143 ns once) | 0 |
| The same with a counter as the clock | 52 to 114 ns | 0 |

The allocation was a surprise: `CRC32C.update` copies a read-only heap buffer into a new array. The lock only guarded
the final flush, yet cost 25 ns or more in alternating runs. The goal of a few tens of nanoseconds is missed. What
remains is the clock, the CRC, the histogram and the sender lookup. Reading the clock once per batch was rejected,
because the recorder cannot see where a batch ends, and a stale reading hides the stalls that it is there to find.
A send costs 140 to 200 ns.

| Synthetic run | Deliveries | Histories | Check and reports, 8 cores, 1 GB heap |
| --- | --- | --- | --- |
| 400 members, 30,000/s, 80 s | 960 million | 4.2 GB | 4.4 s |
| 32 members, 800,000/s, 20 s | 512 million | 1.4 GB | 3.5 s |

## Latency of affected senders

A stall limit excludes the messages of a paused sender, but a receiver does not know who is paused. Letting a sender
mark its own late messages would also have hidden the product's own pauses. Telling members about faults needs a
channel that runs on several machines do not have. So receivers record each sender's maximum per 100 ms when it exceeds
20 ms, and the exclusion is done afterwards from the fault log. The price shows in the first synthetic run above, where
latencies reach 33 ms for every sender: these records can take up to 3.6 GB of its 4.2 GB.

## Wrong guesses about majorities

The simulator found both as false alarms.

- "A member that never has a majority at any instant gets nothing accepted." Votes accumulate: if one set of members
  resumes as another is paused, a majority has voted although no instant had one. The check now takes the union of the
  members heard over a span, and starts a new span when a partition ends, since votes can then be relayed.
- "The last announced view defines the quorum." A joiner counts, and a leaver stops counting, one commit round before
  applications are told. Liveness is now waived if either view lacks a majority. To keep that narrow, a crashed joiner
  stops counting once a message sent a second after its crash is accepted, which proves that it was never promoted.

## Generations

After a restart from disk, indexes beyond the recovered one are used again, so an index no longer names one message.
Checking each generation by itself would have missed the property that matters most, that the recovered prefix is the
old one. Instead each index is attributed to the generation that ordered it, and hashes are compared whenever that origin
is the same. The check of accepted messages needed no change: the per-sender cells pass through the archived snapshot
and the replay to the final survivors. The member that restarts the group receives old views and swaps again; those
callbacks are ignored, since their times would otherwise look like commits without a majority.

### A restart from a view that was never announced

Archive seed 28588 failed with "only 4 of the 9 members of view 6". In its trace, the five running members of view 6
execute the eviction of the other four at 4.296 s, and all crash at 4.297 s, before any callback. Three of those five
and two former joiners restart the group. That is safe: the absent members can form a majority of view 6 only with
the two that recorded view 7, which makes them wait for a majority of view 7 too. The histories have no trace of view 7.

| Option | Verdict |
| --- | --- |
| Assume that a member which crashed long enough ago was evicted | Would also excuse a minority's restart when no eviction was committed. |
| Believe the last status of any one member | Would excuse a minority that evicts the majority and then restarts. |
| Believe a view that is in the last status of a majority of the announced view | Chosen. |

The committed view replaces the announced one, so a restart by a majority of the old view alone is now a violation,
which it was not before. `RestartCheckTest` has that case and the minority's commit. A false alarm remained possible
if only a minority had learned of a correct commit, and archive seed 11266 later raised it: two of three survivors executed
an eviction before all crashed. A member now also supports a committed view if its disk listed those voters after its
crash. A model-labelled review wrote three faulty histories that this rule alone excused. So the supporters must also be a
majority of the new view, and a participant of the restart must have committed it.

### Four violations that passed

A second model-labelled review wrote these histories. Each is now in `RestartCheckTest`.

| History | What was wrong |
| --- | --- |
| A majority of the old view restarts, while absent members that committed the next view could restart too | The previous fix ignored an absent member's commit. It cannot justify a restart, but must constrain it. |
| An unforced restart loses an accepted message, and a forced one follows or nobody survives | Only final survivors were compared, and any later forced restart disabled the check. |
| One of five restarts alone | Members that had terminated, or had been started and killed again, counted as present. |
| A restart loses a swap whose future completed | Only a later recovered message made a swap mandatory. A unit test even expected the loss. |

### A run that ended during a rollback

Seed 66826 failed `swap_atomicity` with two sets of modules. The run had ended 6 ms after an automatic rollback, which five of seven members had applied.
Such a rollback has no pending request and changes no index, so the group looked converged. Convergence now also requires equal modules; a lasting
difference fails as `no_deadlock` after 60 s.
