# Followers set the rate of slots too

## Problem

With the [batch interval](batching.md), a delivery on `four_hosts.json` took 1.25 to 1.31 CPU-s per million, against 1.17 to 1.23 in release 0.3.0.
`one_machine_400.json` delivered 231,000 of 300,000 messages/s. Of its 32 cores, callbacks took 15.1, protocol threads 3.8, compilers 3.2, senders 2.1, workers 1.7 and node threads 1.7.

## Method

One run switched between the settings every 2 or 3 s, so all met the same noise. Cores are the run times of the members' threads, and profiles are from async-profiler.
All runs offered 300,000 FIX messages/s (395 B, compressed 3.0 times) from Zipf senders, with TLS. **No quiet machine was available for a change by itself.**

## Polling is removed

Each cell is the cores of all members in one period, with 23% steal time in both runs. The medians of the p50 are over the same periods, in ms.

| Group | With [polling](polling.md) | Without | p50 with, and without |
| --- | --- | --- | --- |
| `four_hosts.json` on 32 CPUs | 14.2, 14.1, 13.6, 13.9 | 12.0, 12.2, 12.7, 11.3 | 17.0, 15.6 |
| The same, with slots at least 1.5 ms apart | 13.7, 14.0, 13.5, 13.7 | 12.6, 12.3, 12.2, 12.0 | 14.8, 16.4 |
| The same, with at least 2 ms | 14.4, 13.8, 13.8, 13.4 | 13.3, 12.3, 12.4, 11.8 | 14.2, 13.2 |
| Four hosts of five on 16 CPUs | 8.4, 7.5, 7.8 | 8.0, 7.8, 7.6 | 29.2, 29.8 |

Polling took 11% of the CPU time of the file, which is more than its excess over the release. It was meant for hypervisors that delay wake-ups, and gained nothing under this one.
On a quiet machine it had gained 0.5 ms of 10.5. A smaller budget would keep the mechanism for a part of that gain. With any budget, polling also fills the time that a longer interval frees.

## The interval includes the followers' CPU time

The interval was twice the leader's time for a slot, so cheaper code only made more slots. It ignored the 36 followers, which each wake for every slot.

| Wake-ups of a follower's delivery thread, per second | About 90 | 210 | 320 |
| --- | --- | --- | --- |
| Its CPU time, ms per second | 53 | 76 | 91 |

These are three runs with different noise, and the first delivered a tenth less. They suggest 100 to 170 µs for a wake-up; [an earlier run](one-wake-up.md#gains) had 101. A quiet machine has about 900 wake-ups a second.
The interval now grows by 70 µs for each follower of the leader: 0.6 ms with ten members on a host, and nothing with one. The simulator charges nothing for that wake-up, and so adds nothing.

| Option | Why not |
| --- | --- |
| A factor of 3 instead of 2 | It made the p99 of 32 one-member hosts [worse than the release's](batching.md#against-the-release), and those have no followers |
| A factor that grows with the followers | On 40 machines it would turn an interval of 6 ms into 10, where the followers are cheap in comparison |
| Each follower reports its CPU time | A system call on each wake-up, and the callbacks would count |

**This change's own gain is not measured.** With the steal time above, the interval was about 3 ms by itself, so the lower bounds in the first table changed nothing.

## The node thread hid the wait for a core

The interval should reach 44 ms when the followers wait for cores. With 100 members on 9 saturated CPUs it was about 8 ms, while 81 delivery threads were runnable.
A slot that finds a member in its callbacks wakes the node thread, which has a higher priority and answers at once. So the more the callbacks lagged, the shorter the measured delay became,
and the node threads took a ninth of the CPUs for 60 to 90 wake-ups a second each.

Such an answer now lowers the delay by at most one part in the number of members per core. With one member per core nothing changes.

| 100 members on two hosts and 11 CPUs, six periods of 3 s each | Mean rate | Node threads, cores | Their wake-ups per second |
| --- | --- | --- | --- |
| Every answer counts | 244,000/s | 0.91 | 7,400 |
| No answer during callbacks counts | 290,000/s | 0.43 | 2,800 |
| A fixed interval of 44 ms | 255,000/s | 0.26 | 1,900 |

The fixed interval left about a tenth more of the CPUs idle. The second row is not quite the product: a member that never leaves its callbacks would keep the delay of its last pause, so the product lets it decay.
A decay on every host shifted the simulator's timing, and `ScaledOverloadTest` then missed its goodput in too many seeds. Only crowded machines have that difference of priorities, so only they have the rule.

## What did not help, and what is left

- **Loading the payloads ahead,** again, in steps of 16 to 128 KiB. In a loop with cold caches, it took the product's part from 95 to 36 ns per message, but with the recorder a delivery took 188 to 193 ns instead of 168. Single runs on a loaded machine.
- **The callbacks' profile is flat.** The checksum takes 31%, with the first read of the payload. The rest of the recorder takes 36%, and no part of it over 12%. The recorder is unchanged.
- **The AOT cache already has method profiles.** After it joins, a follower still compiles about two methods a second with C2 for a minute, mostly those that run once for each run of messages. That takes a tenth of a crowded machine.
- **A delivery takes about 165 ns on the machine of the full run,** with its share of the wake-ups, which is 20 of 32 cores at the full rate. The first seconds build a backlog of the hot senders that the rest of the run cannot clear, so the p99 stays in seconds.
- An idle delegate's CPU time, and the allocation for each slot, are unchanged.
