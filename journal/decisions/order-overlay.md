# How slots, votes and decisions travel

The relays of `sequencer` are now the fixed module `core.relay`, and the other overlays are gone. See [endorser.md](endorser.md).
The bypass below is gone too: a late relay becomes a [leaf](leaves.md), and the next node of its group replaces it.

## Problem

With 400 members on 32 cores, a member has 80 ms of CPU time per second, and a message costs 10 to 30 µs at
each end. The order module may use only a few messages per slot. It must also keep delivering while 30% of the
members are paused, although a demotion takes over 100 ms.

## Method

All numbers are from the simulator, one run each, on seed 1 unless stated. It has 0.2 to 0.3 ms links and does not
charge CPU time per message, so it shows message counts and timeouts, not real latency. The load is 500
messages/s at 400 members and 1,000 at 64. A "gap" is a running member's longest time without a delivery, as
the median member / the worst member; Poisson arrivals alone leave gaps of about 14 ms at 500 messages/s. Runs
marked "isolated" use `direct` multicast, which has no relays, so that only the order module can stall.

## Redundancy

| Option | Messages received or sent by a leaf per slot | Gap with 30% paused, 400 members, isolated |
| --- | --- | --- |
| Three relays per voter, always | 9 (computed; not built) | |
| One relay, no bypass (`relay_timeout_ms=1000`) | 3 | 14 / 321 ms |
| One relay, and the proposer bypasses a late one (`sequencer`) | 3.02 | 14 / 21 ms and 23 / 24 ms in two pauses |
| A second relay as a lazy backup (`rotating-sequencer`) | 3.06 | 32 / 251 ms; an earlier build had 24 / 250 and 51 / 248 |

The bypass is the default. The proposer is a coordinator and already has a link to everyone, so any pattern of
pauses costs one timeout and no handshake. A chain of standby relays was rejected on paper: with 30% paused and
25 groups, some group loses three relays in half of all pauses, and each standby needs links that are kept warm.
The price of the bypass is up to 45 more messages per slot at the proposer for each late relay. Its timeout adds
twice the smoothed time to a decision, so that an overloaded group does not bypass every relay at once; that
case has not been measured.

The rotation cannot use the same monitor, because no one member sees all votes for a slot. A group that loses two
of its three relays waits for repair or demotion, which is its worst-member figure. That is a known weakness.

A relay reports when three quarters of its group have voted, and the rest on a doubling timer. In steady state,
all members together send 1.02 vote messages per member and slot, relays included.

## Pacing

400 members, `sequencer`. Latency is the median over 20 ms windows of the worst member's maximum.

| One-way delay | Window | Interval | Slots/s | Messages per leaf per second | Latency |
| --- | --- | --- | --- | --- | --- |
| 0.2 ms | 2 | none | 495 | 1,440 | 2.6 ms |
| 0.2 ms | 2 | 6 ms (default) | 164 | 495 | 8.2 ms |
| 2 ms | 1 | 6 ms | 95 | 192 | 33.1 ms |
| 2 ms | 2 | 6 ms (default) | 166 | 498 | 28.2 ms |
| 2 ms | 4 | 6 ms | 165 | 498 | 28.5 ms |

A window alone does not bound the cost on a fast network: without an interval, the slot rate followed the message
rate. The default interval of 15 µs per member is a budget, not a measured optimum: 495 messages/s are about 20 ms
of CPU time per member, counting both ends. With a window of 1 every decision rides on the next slot, which is the
setting to try when CPU time is short. A window of 4 gained nothing.

On real processes a slot costs the leader three frames per member, and its thread was 90% busy with 32 members. The
default is now 100 µs per member, up to 3 ms plus 8 µs per member. That leaves 400 members at about 6 ms.
[The member's JVM](member-jvm.md#thread-priorities) has the gain.

## Leader failure

400 members with `striped-tree`.

| Module | Leader paused | Leader killed |
| --- | --- | --- |
| `sequencer` (forced recovery) | 197 ms | 47 ms |
| `rotating-sequencer` (forced recovery) | 181 ms | 47 ms |
| `multi-paxos` (own election, no recovery) | 99 ms | 10 ms |

## What went wrong

- **A relay's vote is not a sign of life.** The log sends no vote for a decided slot, so a relay that is slower than
  the majority would look late. Such a relay now sends an acknowledgement. Found by reading the log's code.
- **A resumed standby deposed a healthy leader** in `multi-paxos`, after both pauses of a coordinator in one run at
  64 members. Its retiring instance no longer got heartbeats. An instance now stands for election only while the log
  ends with one of its own slots.
- **The rotation lost its majority** with 30% of 64 members paused (185 / 224 ms), presumably because one group of
  four without relays is too many. The collector now sends undecided slots directly after 45 ms: 78 / 117 ms.
- **The rotation sent each decision twice** (2.00 per member and slot), because relays also announced decisions that
  had arrived on a slot. Skipping those gave 1.00, but the first version also skipped a decision that the collector
  had reached before it handled the slot. `module verify` found that as 71 pulls in a healthy group (seed 4).
