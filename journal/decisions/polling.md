# A delegate polls, within a budget

Polling [was removed later](slot-rate.md#polling-is-removed).

## Problem

A message needs about eight turns of protocol threads. A thread that sleeps between them pays for a wake-up each time, and so does its waker.
On one machine, the protocol threads waited for a CPU for 8 to 25% of their running time although half of the CPUs were idle. On 40 virtual machines, the hypervisor delayed wake-ups by milliseconds.
A prototype that polled for 1 ms after every turn gained 3 ms of 10.6, but would keep a core busy at any rate above 1,000 messages/s.

## Decision

Each delivery on the node earns the delegate 0.2 µs of polling, which is about a sixth of a delivery's CPU time in release 0.3.0. It saves up to 20 ms, and polls for up to 2 ms at a time.
A host of ten members at 300,000 messages/s thus earns 0.6 cores, and hardly sleeps. One member at 2,000 messages/s earns 0.04% of a core, and an idle one nothing.
The thread does not poll while the host, or its control group, is over 80% busy. A background thread reads that from the JDK, once for every million deliveries.

| Option | Why not |
| --- | --- |
| Poll for a fixed time after each turn | It costs a core at 2,000 messages/s, and 32 cores for 32 hosts on one machine |
| A budget from the thread's own working time | At low rates that time is the fixed cost of slots, so it would double the CPU time of a delivery there |
| Detect a busy host by the thread's time in the run queue | That time includes the wake-up of an idle virtual CPU, so it is highest exactly where polling helps most |

## Measured

The method and the machine are those of [the workers](codec-workers.md#measured): 40 members on 4 hosts at 300,000 messages/s, with slots 2 ms apart.

| Run | p50 without, ms | With | Cores without | With |
| --- | --- | --- | --- | --- |
| A | 10.6 to 26.9 | 10.2 to 18.4 | Not comparable | 17.0 |
| B | 10.55 | 10.09 | 15.7 | 17.0 |

The p99 did not change beyond its noise of 32 to 42 ms. The protocol threads took 0.7 cores more in all. Five times the budget gained nothing (9.96 against 9.83 ms).
With the later batch interval, 12 members on 16 CPUs of a loaded machine had 8.9 ms without polling and 6.5 with an unlimited budget; one of the three samples without had 6.2.

The gain is smaller than the prototype's, because the protocol threads were 80% busy and seldom slept anyway.
Yielding the CPU between two polls made no difference (10.09 against 10.03 ms). It stays, because the load is measured late, and on the whole host even if the process may use only some CPUs.
