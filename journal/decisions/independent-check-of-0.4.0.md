# An independent check of release 0.4.0

Model-labelled: a model that wrote none of the code tested the release on real processes, with clients and a checker written from the manual.
**No run lost, repeated or reordered a message, gave a wrong answer, or stalled permanently.** One run missed the removal within 5 s, on saturated CPUs, which is known issue O1.

## Method

Each host is a network namespace with 290 MB of shared memory, so a node's log is near its minimum of 64 MiB. A run has 8 to 13 members on 3 to 6 hosts, with TLS and archives.
One member is a Python client of a daemon, one is a C client of another, and the others use the Java API. A Java subscriber, a Python one and `tail --from --json` follow the group, and resume from stored positions.
At the end, `archive read --json` prints one directory.

- Every member sends unnamed messages, and others under its own name. It repeats about 20 numbers after each opening, calls the read barrier 10 to 20 times a second, and hashes its state at each message, tick, view and restart.
- The Java and Python members take two shared names from each other, and retire one of them, as `baton names retire` does too. They save a checkpoint every 400 ms, and offer it at two starts of three.
- Java members resolve their unknown sends after a rejoin.

Payloads are random bytes, so they do not compress. Small ones have 200 to 2,000 bytes, with a mean of 400, and large ones 30 KB to 1 MiB. The load is 4,000 messages/s, unless a row names another.
Up to four runs shared eight CPUs with other work, at a load average of 40 to 140 on 32 cores, so no time below is a benchmark.
The clients record each call and callback on the machine's monotonic clock. The checker shares no code with `baton-checker`.

## Promises

| Promise | Check |
| --- | --- |
| One order, without a gap or a duplicate, byte for byte | Each delivery of a member, a subscriber, `tail` and `archive read` is compared with one sequence, and that with the sends' checksums |
| Views, swaps, roles, ticks and restarts have one position; a swap completes everywhere or nowhere | The events between two messages are equal in all streams. The state hash is equal on all members, also after a snapshot or a checkpoint |
| An accepted message is delivered, and a refused one is not | Each result, and each answer of `resolve`, is compared with the sequence. A leaver has all its own messages |
| Sender order, and real-time order | A sender's messages keep their order, and none is skipped. A message follows all that were accepted or delivered before its send |
| A name's numbers are delivered once, and in order | They are consecutive, and start at 1 again exactly at a retirement. No owner's message follows a later owner's |
| An opening's answer is final | It is the last number of the earlier owners, at a moment during the call. `names list` is compared with the sequence too |
| The group time never decreases | It is compared along each stream, and is not ahead of the true clock |
| A barrier is linearizable | The state has every message and tick that any process had received, or had accepted, before the call |
| Nothing is accepted without a majority | Members that are cut off get no acceptance and pass no barrier, and refuse their sends after 5 s |
| A crashed member is removed within 5 s, and returns as a new member | The median survivor's view counts. No identity is used twice |
| A pause of 1 s evicts nobody | Each eviction needs a longer pause, a partition or a starved link. No member ends as `FAILED` |
| A restart keeps every message, and a force loses only what it names | The checks above, across restarts. A subscriber gets `HISTORY_ABANDONED` exactly if its position is lost |
| A slow or faulty module is refused or rolled back | A jar that delays by 150 ms, throws, orders nothing, or reverses and repeats its output |
| A shutdown ends at one index | Every member's last index is the printed one |
| Every send gets a result, and nothing stalls permanently | After each fault, every member is in the view, sends and passes a barrier. The subscribers reach the end |

The checker detects all 33 mutations of a passing record, with at least one for each row but those of modules and of restarts. It first missed one, an opening's answer that was one too low for an owner that then delivered nothing.
That rule is stricter now. Nine earlier records passed it again, and all later runs used it.

## Runs

| Plan | Faults |
| --- | --- |
| Load | An offered 22,000 to 25,000 messages/s. The last run had time for only some of these: kills, pauses and a partition of the leader; kills in mid-swap; paused delegates; a starved host; a hung application; a leave; a kill of all |
| Overlap | Four concurrent series of pauses, kills, leaves, swaps, one-way cuts, starved hosts and retirements; then a killed majority |
| Delegate | Pauses of delegates and their successors, from 50 to 900 ms, with kills and swaps |
| Large | 1,000 messages/s with a mean of 20 to 37 KB, beside stopped members, hung applications and slow links |
| Zones | A zone is paused, killed and cut off; an even split; two restarts of two zones without the third |
| Upgrade | From the real level 1 build, host by host, with a downgrade, both releases on one host, a kill in mid-swap and a kill of all in the mixed group, a refused `finalize`, and a paused leader during the real one |
| Modules | The faulty jar, with a kill of the leader in each probation; `timeout_ms=20` with pauses of 1 s; `timeout_ms=600000` with a failover during a removal; `eviction_ms=3500` with pauses of 3 s |
| Restart | An emptied directory, an interrupted restart, a shutdown, a killed majority; subscribers that then start at the oldest message |
| Force | A force on a host that was cut off, which abandons about 4,000 messages, with checkpoints and subscribers beyond its index |
| Memory | A memory-only group under kills, pauses, partitions, a starved host and swaps |

| Commit | Plans | Messages | Deliveries compared | Openings | Barriers | Swaps | Restarts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9ea993cc | Force (2), Delegate (2), Restart, Load, Memory, Modules, Overlap (2), Large (2), Upgrade, Zones | 6,487,832 | 88.0 million | 4,438 | 309,972 | 46 | 15 |
| 0eee80ad | Modules, Large (2) | 877,041 | 11.6 million | 1,006 | 70,570 | 16 | 0 |
| f371e6f9 | Restart, Load, Overlap, Upgrade, Zones | 4,530,635 | 62.5 million | 1,498 | 103,905 | 17 | 10 |
| 98433f1b | Force, Delegate, Restart, Load, Memory, Modules, Overlap, Large, Upgrade, Zones | 5,153,531 | 70.1 million | 2,747 | 205,202 | 25 | 12 |

98433f1b has the product code of f98744d8, the last change before this check ended. The table omits one run of the force, whose checker first ended with an error of its own, and one that was stopped for that change.
Apart from the first finding, the slowest removal took 4.8 s, beside large messages at a load average of over 90.

## Findings

| Finding | Outcome |
| --- | --- |
| At 98433f1b, five removals of the overlapping run were late, by up to 4.5 s. The load average was 100 to 135, the group carried 440 to 830 of its 4,000 messages/s, and the leader changed nine times in 28 s | Saturated CPUs and pauses that keep changing the leader are both triggers of O1. We did not separate them, or repeat the run. At f371e6f9 and a load average of 82, the slowest removal of that plan took 3.9 s |
| At 0eee80ad, the module that adds 150 ms was committed. The leader changed four times in its trial, and the current module's p99 was 137 ms, although the medians were 0.11 and 81 ms | As documented: a trial that is undecided after 5 s passes, and a slow host can hide a regression. The next swap ended its probation |
| After a force, subscribers that started at `oldest` began after the restart, without an error, while the only member with the earlier history was down | As documented: that history is served only while a former archive runs. With that member running, they began at index 1 |
| `baton names retire` exits with 4, "not confirmed", also if it was fenced or refused as `NOT_JOINED`, when nothing has changed | Safe, but the manual's table would give 1. Not fixed |
| A member that leaves while it still reads its directory logs the error that the directory "counts as damaged", because it "is closed" | Seen once. It only misleads. Not fixed |
| Real logs split a record in only one of the runs with large messages, on one host | A build that splits every record above a chunk did so in 13 of 15 processes, and passed with 3,974 large messages |

Further failures were mistakes of the harness, and each was read against the record:

- In the first overlapping run, a short pause resumed a member that a long one had stopped, so two removals seemed late. Pauses of one process merge since.
- `tail` that starts while the group is down exits with 3 after 10 s, as the manual says.
- Seven sends of the Python client had no result at a shutdown. It had made them 4 ms before it read `TERMINATED`, so they are unknown, as the manual says. Nobody delivered them.

## Not covered

- The full load, more than 13 members, a large state, and every limit on latency.
- Power loss with unsynced writes, and damaged, full or hung disks. A killed process keeps its page cache.
- Wrong clocks, long round trips and random packet loss.
- Faulty multicast and detector modules, a module that occupies the protocol thread, and shadows.
- Trimmed history, drains, and subscribers during an upgrade.
- A full log with half of it pinned (H81), and the schedule of H85, which needs one host with most members.
