# Backlogs under overload

[One window](flow-control.md) has replaced these controls.

## Problem

A view queues behind the messages that an application has not consumed. Overload therefore broke the 5 s bound on a
removal: 5.2 to 5.8 s on [400 machines](separate-machines.md), and 5.5 s with 400 members on one. The second group
also never drained, because its send queues held minutes of traffic.

The leader throttled senders once more than a tenth of the members lagged by 1.3 s. That switch acts on a report that
is already old, and releases every sender's whole window at once.

## Pacing senders

Simulator, 10 members, one silent crash at six different times. The figure is the time until the last application has
the new view.

| Design | Three times the applications' capacity | Six times |
| --- | --- | --- |
| The switch | Up to 11.9 s | Up to 15.3 s |
| Checkpoints carry the highest index that may be ordered | Up to 5.8 s | Up to 6.5 s |
| And each sender uses only its recent share of that credit (chosen) | 2.6 to 3.3 s | 2.6 to 4.7 s |

The credit is 1.2 s of the slowest busy member's measured rate. Without shares, every sender spends the same credit.
With them, the group still delivers 98 to 99% of its capacity. The simulated applications of the first row consumed in
larger steps, so it overstates the difference somewhat.

## One slow member

A single slow member must not slow a group that could otherwise keep up. If the group is saturated anyway, leaving it
behind only makes its view late. With one member at 62% of the others' speed:

| The group counts as saturated when | Removal |
| --- | --- |
| Most applications are busy half of the time | Up to 11.8 s |
| Some sender's queue has not emptied for 1 s (chosen) | 2.6 to 2.7 s, and 5.1 s at the onset of the overload |

For the onset, the limit also applies once a tenth of the members are busy. We did not repeat this table with that rule.
A later attempt to test `SaturationGauge` in a whole group showed no gain: a backlog of 4.1 s with it and 2.1 s
without, in one noisy run each. Its evidence is therefore only the table above.

A member that is short of bandwidth has no backlog in its application. It lags in execution instead. Counting that as
busy cut its removal time from 5.7 to 3.4 s.

## The send queue

Pacing moves the backlog into the senders' queues, whose only limit was in bytes. Single runs of
`one_machine_400.json`, which offers about twice what the machine carries:

| Limit on the queue | Messages/s | Drained in 30 s | Removal |
| --- | --- | --- | --- |
| Bytes | 120,000 | No | 5.5 s |
| Refuse while the oldest message is too old | 113,000 | No | 2.3 s |
| After a wait of 4 s, hold only what was accepted in the last 2 s (chosen) | 148,000 | In 6 s | 1.6 s |

The last two rows also gave the protocol thread [priority](member-jvm.md), and the last had other compiler options, so
only the third column is due to the queue. A limit on age fails because the queue refills completely whenever its head
is young.

## A saturated network

On 400 machines, a burst above the network's capacity delayed one view to 5.8 s. The applications were idle, so
pacing did nothing. The coordinators had sent 8.6 to 9.9 GB, against a median of 4.1: every late member asked them
for repairs.

We reproduced it in the simulator with 48 members on links of 4 MB/s, offered 1.2 times that. Two members had broken
links, and the leader crashed silently. Three seeds each:

| Multicast | Goodput before, of the link | After | Removal before | After |
| --- | --- | --- | --- | --- |
| `striped-tree` | 40 to 42% | 47 to 49% | 3.85, 4.15 and 10.7 s | 2.5 to 2.8 s |
| `grid` | 33 to 49% | 57 to 61% | Not within 16 s, with 4,000 to 8,400 repeated runs | 3.25 to 4.0 s |

| Change | Its own effect |
| --- | --- |
| Requesters other than a member's neighbors share a repair budget, of a quarter of the stored bytes | On links of about 32 MB/s, the tree's goodput rose from 33 to 59% |
| The window's floor follows the group's rate, from 1 to 24 MB | By itself it did not help `grid` |
| The bytes of a late slot decay like older ones. A whole window ordered at once had enlarged the window | On the same links, the grid's removal fell from 8.1 to 3.2 s |

On the slow links `grid` still missed the bound. We tried five changes, one at a time, on two seeds:

| Option | Removal |
| --- | --- |
| Twice the resend timeout | 4.2, 6.5 s |
| A repair burst of 1 MB instead of 4 | 5.0, 5.1 s |
| No longer retry interval for late repairs | 4.3, 4.6 s |
| A minimum floor of 512 KB | 3.2, 3.3 s |
| Runs that took over 600 ms count for less in the window (chosen) | 3.1, 3.3 s |

Throttling all senders while the group is saturated gained nothing. On 40 machines, saturated with FIX and alternated,
the old code delivered 387,000, 393,000 and 411,000 messages/s, and the new 375,000, 392,000 and 386,000.

## What went wrong

- The queue's limit outlasted any idle time, and a blocked application kept its measured rate for 10 s. The
  [third review](code-review.md) found both.
- Once the window limited a run's size, the outbox took every short run for an empty queue, and paused. A sender of
  alternating small and large messages was six times slower than one of only the large ones.
- The window and the shares divide an overloaded group by recent rates, plus an equal floor. Light senders keep a latency
  of about 0.5 s, and the busiest ones absorb the whole excess. That is why p99 grows by a second each second in an
  overload, while the median stays flat.
