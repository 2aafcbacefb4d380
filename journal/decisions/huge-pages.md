# Huge pages

## Problem

A follower's delivery thread took 200 to 270 µs for a wake-up, and its sender 75 to 110. The profiles were flat. Three bytecodes of an interpreted loop took 10 µs after a sleep, so the cost follows the code and data
that a thread touches, and not its instructions. Two earlier tests of huge pages, in [one wake-up](one-wake-up.md) and [the cost of a slot](slot-cost.md), had found no gain or 5%.

## Method

20 members on four hosts at 300,000 FIX messages/s, on 16 CPUs of a busy virtual machine with 1.2 to 1.4 cores of steal time. The options rotate over the followers of one run, so all meet the same noise.
A figure is the mean of three to five followers, in ms of CPU time per second, from `schedstat`. The lowest follower of an option was at most 4% below that mean. Senders have unequal loads, so their figures are weak.

| Run | Option | Delivery thread | Sender, median | Compilers in all, s |
| --- | --- | --- | --- | --- |
| A | None | 123 | 109 | 4.3 |
| A | The JVM's default inlining | 118 | 84 | 7.9 |
| A | No speculation (`PerMethodTrapLimit=0`) | 126 | 101 | 4.8 |
| A | Huge pages for the heap and the code, and the default thresholds | 114 | 78 | 5.8 |
| B | The log in pages of 4 KiB | 111 | 88 | 4.0 |
| B | **The log in huge pages** | 108 | 96 | 4.0 |
| B | That, and the default thresholds | 111 | 104 | 4.9 |
| B | **That, and huge pages for the heap and the code** | 98 | 79 | 3.9 |

## Decision

`bin/member-options` adds `-XX:+UseTransparentHugePages` if the kernel allows it. The JVM would warn otherwise, and the option does not exist outside Linux.

The log gains only 3% here, but 10% in the mock of [a crowded machine](dense-machines.md#fourth-attempt-followers), where it was rejected because the protocol thread made the call. The log now has a fixed size, so the member that allocates it
calls `MADV_COLLAPSE` once, on a thread of its own. That works although huge pages for shared memory are off by default. Another member would take over the pages' charge to its control group.
The kernel does not align a mapping of such a file, so each member maps 2 MiB more, and maps the file again inside that area. `/proc/meminfo` showed 254 of 256 MiB mapped as huge pages.

The bodies of the endless loops of the delivery thread and of the scenario's sender are methods now. The loops stay interpreted for minutes, and had 5 and 9% of their threads' samples. That was not timed by itself.

## What did not help

| Attempt | Result |
| --- | --- |
| Touching the next 4 to 128 KiB of a block before its callbacks, in a loop of one slot with cold caches | A callback that reads no payload fell from 152 to 28 to 37 ns, because each length is otherwise a miss that waits for the previous one. The recorder, which reads every byte, rose from 112 to between 135 and 153. We expect applications to parse their messages |
| An interval of three times the cost, polls of 60 µs, no polling, and a later end of the own lane; switched every 3 s in one run | The medians of p50 were 9.2 to 13.8 ms, and the samples of each ranged over 10 ms or more. CPU time was 7.1 to 7.9 cores, against 7.75. Nothing was changed |
| A time slice of 0.5 ms for the codec and disk threads, and also nice -5 for the former; switched every 3 s in one run with microbursts | The codec threads waited for 0.09 and 0.06 cores instead of 0.14, and the delivery threads for 1.25 and 1.39 instead of 1.17. The p99 of 14 samples each ranged from 11 to over 60 ms with every setting. Not built |

## What stands in the way

| Goal | Obstacle |
| --- | --- |
| 0.6 CPU-s per million deliveries | With 20 members, the scenario's senders take 2.0 of 9.5 cores, mostly for sleeping and waking 1,300 times a second. The recorder is 40% of the delivery threads. A cheaper slot becomes a shorter interval, and so more wake-ups |
| No allocation for each slot | Not built. A leader's young collection takes 2.4 to 3.3 ms about once a second, which is 0.3% of the time, so we no longer think that it sets the p99 |
| TLS and bulk sockets off the protocol thread | Not built. They are 21% of a leader's protocol thread at 300,000 messages/s, control frames included, and 35% at 950,000, where that thread took 0.65 cores |
| An idle delegate at 1% of a core | It takes 9 to 10%, for 250 turns a second of 350 µs each. The profile is flat, so the goal needs an eighth of the turns, and the ticks of 20 ms that find a failed leader are a fifth of them |
