# An independent check of the short path

After f1a4f9b7 the message path was rewritten. A tester that wrote none of it (a model) checked [the guarantees](../../docs/guarantees.md) on real processes.
**No run lost, repeated or reordered a message.** The builds were **A** (92b45ee1), **B** (57e733aa) and **C** (19380290).

## Method

Each member is a process on the public API, with TLS, and each host a network namespace. A member records each send, result, delivery, view and swap with an unbuffered write, so SIGKILL loses no record.
The checker shares no code with `baton-checker`. The machine was shared, with a load average of up to 110 on 32 cores, so no time below is a benchmark.

| Promise | Check of the records |
| --- | --- |
| One order, no gap or duplicate, intact payloads, each sender's order | Every delivery of every process is compared with one sequence, also across restarts, and its CRC with the sender's |
| Accepted is delivered, refused is not, `resolve` is right | Each result and answer is compared with the final sequence |
| Real-time order | A send follows everything that was accepted before it, on the machine's one clock |
| Virtual synchrony, atomic swaps | Views, roles, swaps and restarts have one order, index and state hash on all members |
| A majority is required | Nothing that is sent without one is accepted meanwhile, and sends are refused within 5 s |
| Removal within 5 s, and only then | The time from the signal to each survivor's view. An eviction of a member that no fault targeted is listed, except in chaos and partial partitions |
| Rejoining | A new id, and an intact snapshot that matches the sequence |
| No deadlock | Each send and swap has a result, and after each fault all members accept again |

| Mechanism | Added fault |
| --- | --- |
| Votes without a wake-up | Just enough followers stop, for 0.05 to 7 s, or die, that no majority is left. All delegates keep running |
| Workers that write shared memory | Delegates stop for 90 to 350 ms in a burst, are deposed and resume, or are killed. Some messages have 1 MiB |
| Senders that write the ring | Followers with four sending threads stop or are killed in a burst |
| Unordered sync reports | An archive member leaves or dies, and 2 to 80 ms later the leader or another archive stops or dies |
| The delivery thread reads the log | Callbacks block for 3 to 6 s on followers, delegates, archives or all members, with a swap and a takeover |
| Preallocated segments | A preloaded library logs each write and sync. All members are killed, and each disk's unsynced sectors are lost, torn or filled with random bytes. One directory may also be empty, truncated, zeroed at its end or old |

The signals are timed at random, so no run shows which instruction they interrupted. As a control, one member too few was stopped, and synced writes were discarded too:
the checker reported 1,653 acceptances without a majority, and a group that did not restart.

## Runs

| Build, seed | Members per host | Offered messages/s, without bursts | Faults | Restarts from disk | Accepted |
| --- | --- | --- | --- | --- | --- |
| A, 701 | 3, 3, 1 | 2,000 | 13 of the added kinds | 4 | 247,826 |
| A, 703 | 2, 2, 1 | 2,500 | 9 power losses | 9 | 262,906 |
| B, 704 | 3, 3, 1 | 3,000 | 14 of the added kinds, and chaos | 2 | 395,173 |
| B, 705 | 3, 3, 1 | 1,500 | 3 kills of a majority of followers | 3 | 8,213 |
| B, 707 | 3, 3, 3 | 60,000 | 13 of the added kinds | 2 | 5,180,132 |
| B, 708 | 3, 2, 2, 2, 2 | 1,500 | 22 general kinds: kills, pauses, partitions, leaves | 5 | 191,851 |
| B, 710 | 2, 2, 2, 2, 1 | 2,500 | 8: hosts killed in swaps, power losses while archives are replaced, laggards, churn | 3 | 148,380 |
| C, 712 | 3, 3, 3 | 40,000 | 13 of the added kinds | 4 | 2,903,073 |
| C, 713 | 3, 2, 2, 2, 2 | 1,500 | The 22 general kinds | 6 | 191,423 |
| C, 714, memory-only | 3, 3, 3 | 3,000 | 10: added kinds, a partition, a pause, a silent host | | 178,829 |
| C, 715 | 2, 2, 1, 1, 1, 1, 1 | 4,000 | 10: added kinds and a partition, where the leader announces the durable point | 4 | 268,683 |

All passed. The slowest removal took 3.6 s, and the slowest refusal 4.0 s. Unsynced writes were damaged in 20 power losses.
Two further runs ended before their first fault, by mistakes of the harness: it assumed one node per host, and a durable index in a memory-only group.

## Two modules from the manual

Three empty Maven projects gave a main module and two providers of its service, which has a request, a reply and a notification. The main module throws on a lost or repeated reply.
All compiled and ran at the first attempt, and the provider that `module verify` tested passed. Six members on three hosts then swapped only the provider, between the two jars.
Leaders, delegates, followers and the leader's whole host were killed within 120 ms of a swap's `PREPARING`. Payloads had 200 to 2,000 bytes, about 400 on average (1,100 on A), and a quarter of each was random.

| Build, seed | Swaps | Crashes | Accepted messages/s | Result |
| --- | --- | --- | --- | --- |
| A, 702 | 91 | 9 | 4.9 million in all, and as many refused | Starved, and stopped by its time limit. No violation in its records |
| B, 706 | 100 of 100 | 7 | 82,000 of 100,000: a killed member sends nothing | Passed, below the required rate |
| C, 711 | 100 of 100, in 41 s | 6 | **113,000** of 135,000, and 66,000 in the worst second | Passed. The final members counted no module fault or missed deadline |

The manual did not say how a module learns which blocks a `Cut` releases, how it reads a run's sender, or how to create an `Artifact`. `javap` answered that, and the manual now does.

## The earlier reproduction scripts

Of 62 cases, 53 held at once: 35 of 40 for losses and restarts on A, and 18 of 22 for security and wrong answers on B. None showed its bug. Nine gave no verdict, and ran again on B after an edit.
The 17 cases of L3, L8 to L11, L13, L14, R1 and R2 hold on C too.

| Cases | Cause | Edit | Then |
| --- | --- | --- | --- |
| L2 and L3, in `restart` | The client did not handle the lone founder's refusal | It calls `discard_refused` | Hold |
| `never_delivered_is_delivered_after_restart`, twice (L2) | The founding step did not recognize a plain `java` command, and `archive read` now omits what is not durable | Both, with `--unconfirmed` | **No verdict:** its signals no longer make one archive the longest, presumably because all nodes count votes. Both hold with `--disk-fault` |
| `stale_bookmark_skips_messages` (L7) | It parsed preallocated zeros as records, for 8 minutes. Then its member wrote no snapshot within 10 s, while another began to archive; why is not established | It stops at the zeros | Holds, in one run |
| Two upgrades from 0.1.0 (W3) | The two releases share no socket protocol | Each daemon gets its own release's client | Hold |
| Two alerts (W6) | A wrong path of `promtool` | | Hold |

## Open

- **A host can run two nodes.** That occurred in four runs, after joins on starved CPUs or after a partition, and lasted through up to four faults. It broke no guarantee, but costs the host a second copy of the traffic. It was not compared with 0.3.0.
- **Recoveries took up to 49 s on starved CPUs,** including the start of JVMs. The logs of the slowest were not kept. The same fault took under 7 s in three repetitions.
- **Not run:** more than 11 members or seven hosts, so no relays; 300,000 messages/s; separate machines; delay and loss;
  lost directory entries in a power loss; upgrades by feature level; interceptors.
