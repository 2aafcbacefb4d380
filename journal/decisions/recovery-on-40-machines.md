# Recovery and the tail on 40 machines

## The questions

One machine cannot answer these: 400 members saturate it, its frames are cheap, and its hosts are equally fast.

1. Do the fixes of H86 to H91 hold at the real size? They were made on one machine and in the simulator, and that the machines had the same causes was inferred.
2. Where does the time of the last hosts go, by thread and by byte? Is `sent_bytes_per_s` right?
3. Does the first jar cost a swap's window more than later ones?

## Method

As in [the earlier runs](time-on-40-machines.md#method): 400 members on 40 virtual machines of eight cores, round trips of 1.1 to 3 ms, TLS, seven archives, and FIX messages of 395 B that compress 2.9 times.
Every figure is from a single run. A script on each machine read `/proc` every 2 s, for the CPU time by thread and the bytes by interface. Partitions were applied from outside.

## The first set (7448b3c9)

The median machine lost 4 to 6% of its CPU time to the hypervisor, and the worst 39 to 65%. Machine 39 lost up to 27%, and took over twice as long for a warm-up as the others.

### Where the time goes

`forty_hosts.json`, at 300,000/s with seven swaps. The limit is the bare C program, three times on the same machines.

| ms | p50: half of the hosts | 90% | The last | p99: half | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- |
| Queueing | 3.8 | 4.3 | 947 | 14 | 22 | 4,950 |
| Multicast | 8.9 | 12.7 | 193 | 29 | 58 | 903 |
| Ordering | 4.5 | 7.1 | 994 | 26 | 34 | 2,437 |
| Vote | 10.7 | 11.5 | 411 | 30 | 44 | 1,066 |
| Sync, of which the disk took 2.0 | 5.2 | 7.4 | 7.7 | 25 | 29 | 112 |
| Delivery | 0.9 | 1.8 | Over 10,000 | 5 | 17 | Over 10,000 |
| A host's own messages | 36 | 44 | Over 10,000 | 73 | 119 | Over 10,000 |
| **All messages** | 39 | 45 | 35,433 | **2,835** | **2,852** | 37,581 |
| The same in the control run | 38 | 46 | 13,556 | 94 | 186 | 16,240 |
| The limit | 18, 20, 18 | 19, 22, 19 | 20, 24, 21 | 35, 55, 54 | 56, 68, 58 | 95, 75, 70 |

| Cores, and in brackets the wait for one | The median machine | Machine 39 | Machine 25 |
| --- | --- | --- | --- |
| Protocol threads | 0.59 | 0.88 (1.0) | 0.57 (1.3) |
| Callbacks | 0.71 | 1.12 (3.1) | 0.61 (2.7) |
| Codec and TLS handshakes | 0.23 | 0.24 (0.8) | 0.13 (0.9) |
| Senders | 0.23 | 0.34 (1.6) | 0.15 (1.7) |
| Compilers | 0.17 | 0.66 (2.6) | 0.59 (2.4) |
| Stolen | 0.5 | 2.2 | 5.2 |
| Idle | 4.5 | 1.2 | 0.8 |
| Received and sent in 28 s of the lag, MB/s | 43 and 53, on machine 3 | 75 and 3 | 67 and 1 |

**The last hosts were short of CPU time, and not of bandwidth.** Their whole nodes skipped, every 5 to 6 s. After its first skip, machine 39 also fetched the history and compiled that code, which left its delegate's thread 0.4 cores instead of 0.65. So it skipped again.

**The others' p99 was the lagging hosts' own messages,** which reached everyone 2 to 20 s late. The report hides that, because it leaves out the messages of the machines with the most steal time: it showed 110 ms.

**`sent_bytes_per_s` was wrong.** It added four interfaces that count the same bytes: 53 MB/s on the tunnel's device, 54 on each of two below it, and the received 44 on the loopback.

The first jar's swap took 1.8 s, and the others 1.2 to 1.4. Its window's p99 was 137 ms, against 130 to 173. That does not confirm the earlier +60 and +120 ms, but the control run's windows were spoiled by a laggard.

### Recovery

| Scenario | Result | 483c7667, on another set |
| --- | --- | --- |
| `idle_restart_stateless_400` | Sends were accepted 14.6 s after the start, and all 400 were back after 22 s. Every invariant held | A first view after 83 s |
| `full_restart_400` | Sends were accepted after 9.9 s, and 390 were back after 37 s. Machine 7 lost 50 to 75% of its time. Seven of its members joined, late, and three were evicted (H110) | No view in 132 s |
| `partitions_400`, the even split | Under 20,000/s for 10 s after the heal ([H111](../bugs/flow/H111-saturated-delegates-after-an-outage.md)) | Under 60,000/s for over 50 s |
| The leader's third is cut off | A stall of 0.6 s, and removed after 2.2 s | The majority stopped |
| `mass_rejoin_400`, ten hosts | Removed after 2.1 s at the full rate. Nine were current 4 to 27 s after their start, and machine 39 never | Six hosts were 5 to 31 s behind after 50 s |
| 17 hosts | Removed after 1.8 s. Then nothing for 6 s ([H112](../bugs/flow/H112-group-waits-for-a-stopped-laggard.md)), and machine 39 was evicted (H80). Of the 17, ten were current within 30 s of their start. Machine 0 stayed 6 to 7 s behind with half of its cores idle | 2,500 to 37,000/s for 17 s, and 60 evictions |

No order, payload or view was wrong. The invariants that failed did so for hosts that had not caught up at the end, or for the partitions, of which the checker knew nothing.

### A delegate's protocol thread

It is the serial limit of a slow host: 0.5 cores on a healthy one, for 140 slots and 2,550 blocks a second. Its profile is flat. Java takes 51%, of which no class has 3%; the kernel 29%, of which wake-ups take 11;
TLS 7%; and decompression that it takes back from the codec threads 6%.

One run changed a setting every 6 s. Each cell has the two or three periods of that setting.

| Setting | The median host's p50, ms | Its delegate's thread, cores |
| --- | --- | --- |
| Unchanged: an interval of about 3.4 ms, and slots 7 ms apart | 28, 32 | 0.47, 0.49 |
| A writer's blocks at least 6.5 ms apart | 30, 28, 26 | 0.46, 0.48, 0.46 |
| An interval of 7 ms | 33, 28, 30 | 0.49, 0.46, 0.44 |
| The same, and codec tasks are taken back after 3 ms instead of 0.25 | 29, 29 | 0.46, 0.46 |
| 10 ms | 35, 30, 31 | 0.44, 0.42, 0.39 |
| 14 ms | 34, 36 | 0.36, 0.38 |

**Wrong guess:** we expected a third of the thread's time from halving the blocks. It saved nothing, and half the slots saved under a quarter, for 5 ms. None of these settings was kept.

### What went wrong in the runs

- The first attempt lost ten minutes, because our file server had the port of member 199.
- A runner took the other machines' members for stopped after a restart from disk, and so never saw the group drain. `ScenarioRunnerTest.twoMachinesDrainAfterARestartFromDisk` covers that.
- The slowest machine's warm-up took over four minutes before each run with a restart.

## The second set

The questions: do the spool, the pipelined reads and the late senders' releases shorten the tail under real steal time? Are H110, H111 and H112 gone? Does the group restart after `baton shutdown`?

The median machine lost 1 to 2% of its CPU time, and the worst 25 to 51%. Machine 12 needed over twice the CPU time of the others until the rejoins, and not afterwards.
So this set is quieter than the first, and each compares only with its own limit. The changes ran together; the journal files of each have what it gains by itself.

### Where the time goes

`forty_hosts.json` with its swaps, at bada88ff. The last host is machine 12, but for the sync.

| ms | p50: half of the hosts | 90% | The last | p99: half | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- |
| Queueing | 8.4 | 9.3 | 12 | 25 | 27 | 120 |
| Multicast | 7.2 | 10.5 | 43 | 25 | 37 | 924 |
| Ordering | 12.7 | 14.2 | 15 | 39 | 45 | 2,197 |
| Vote | 13.8 | 14.3 | 655 | 30 | 33 | 2,491 |
| Sync, of which the disk took 1.4 | 0.1 | 8.0 | 8.6 | 18 | 22 | 25 |
| Delivery | 1.1 | 1.8 | 2,559 | 5 | 11 | 9,871 |
| **All messages** | 47 | 57 | 5,838 | **98** | **109** | 10,737 |
| The same in the control run | 40 | 47 | 21,877 | 91 | 101 | 26,844 |
| Another seed, at 543a51fc | 50 | 57 | 79 | 100 | 122 | 312 |
| The limit: before, after, and after the other seed | 20, 19, 19 | 20, 19, 20 | 28, 21, 21 | 56, 38, 32 | 80, 43, 35 | 232, 59, 39 |

| Cores, and in brackets the wait for one | The median machine | Machine 12 |
| --- | --- | --- |
| Protocol threads | 0.39 | 0.89 (1.2) |
| Callbacks | 0.56 | 1.63 (4.5) |
| Codec, TLS handshakes and background | 0.25 | 0.23 (0.7) |
| Senders | 0.21 | 0.44 (2.0) |
| Compilers | 0.14 | 0.68 (3.5) |
| Stolen | 0.1 | 1.2 |
| Idle | 5.7 | 1.1 |
| Sent, MB/s | 47 | 3 |

Machine 12 skipped once, received 2.9 GB in all, which is the stream once, and had no takeover. It fell 11 s behind after the first jar, and then gained 0.2 s a second. Its own messages no longer set the others' p99.

The first jar raised the median host's p99 from the control's 91 ms to 127. With the other seed, it rose from 98 ms just before to 108. The later swaps added 3 to 42 ms, and 3 to 32.

### Recovery

| Scenario | Result |
| --- | --- |
| `full_restart_400` | Sends were accepted after 11.9 s, and all 400 were back after 13.1 s. Every invariant and limit held |
| `baton shutdown`, 64 MiB of state, 2,000/s | All 400 were in the first view after 16.8 s. Every invariant and limit held |
| `partitions_400`, the even split | 9, 119, 153, 246 and 312 thousand messages in the five seconds after the majority's return. The heal was commanded 1.1 s before that return |
| The leader's third is cut off | A stall of 1.0 s, and removed after 2.3 s. The checker, which knew nothing of the partition, failed only `rejoin_as_new_member`, because the cut-off members ended after the heal |
| `mass_rejoin_400`, ten hosts | Removed after 2.3 s. All were current 4 to 8 s after their start |
| 17 hosts | Removed after 2.0 s, with the full rate in the same second. 16 were current 4 to 30 s after their start, and one with 35% steal time after 38 s, which missed the file's 30. Every invariant held, and nobody was evicted |

The run of `idle_restart_stateless_400` was not repeated.

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| A host whose CPUs barely carry the live traffic has nothing left to catch up with | Machine 12 used 6.9 of 8 cores with its steal time, of which the compilers took 0.7, for code that the warm-up does not run |
| The median is 2.4 times the limit's | 47 against 19 ms. Queueing and ordering took 21 ms here, and 8 on the first set. Both wait for the batch interval, which follows the speed of the leader's machine. We did not record it in this run |
| A heal takes four seconds | All 20 nodes of the far side were demoted, so the others relayed over 100 MB/s each. The demotion does not know that the leader had no majority (O58) |
| A swap adds up to 42 ms | Not profiled. Each step of a swap changes the group's state, which costs a simulated delegate of 400 members about 5 ms |
| A delegate needs more than 256 MB | Its anonymous memory was 320 to 380 MB when healthy, and up to 760 MB on machine 12 |
