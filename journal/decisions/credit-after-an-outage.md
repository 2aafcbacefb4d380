# Credit after an outage

## Problem

[H90](../bugs/flow/H90-collapse-after-an-outage.md): stale credits let all senders take the whole window, and the excess then kept a loop of drops and repetitions going.

All figures are from the simulator: 36 members on 12 hosts, logs of 18 MB, a window of 1 MB, and a load of 80% of the capacity. The excess is the peak of the bytes that were written after the heal and not delivered.

## When does a share reflect a demand?

| Option | Result |
| --- | --- |
| At most one undecided credit | Rejected on paper. Credits would come once per decision, which in an overload is most of the target delay. A minority that replays decided credits is not covered |
| A credit names the reports that it reflects | Rejected on paper. It grows with the members, and protects no level-2 group |
| No rise for one target delay after a gap in the credits | Rejected on paper. It needs a threshold for the gap, and a replay can last longer |
| A demand counts once the pace has passed the slot at which it was sampled | Rejected on paper. The pace advances without a minority |
| **A demand counts once a run is ordered that was sent while it existed** | It needs no clock and no change of the wire. That run took the same time to the leader as the report |

| Outage, four seeds each | Excess without the rule | With it |
| --- | --- | --- |
| Even partition of 4 s | 6.3 to 18.0 MB | 0.4 to 1.6 MB |
| A third of the hosts is cut off for 1.5 s | 3.3 to 5.4 MB | 1.8 to 3.5 MB |
| All members pause for 1.5 s | 2.1 to 6.9 MB | 2.1 to 2.8 MB |

All figures here are of a first version, in which only a run's acceptance showed that it was ordered. While the disks hung, that kept a new sender at its allowance, and a case of `FullLogTest` no longer filled its log.
A sender that waits for credit now also looks for its runs in each executed slot.

## The loop

These runs keep the stale credits, in order to have an excess. Each row is six seeds of the even partition.

| Option | Repeated runs | Rate in the fifth and sixth second, of the load |
| --- | --- | --- |
| Neither | 196 to 1,125 | 26 to 144% |
| Repetitions within the share | 146 to 1,158 | 86 to 131% |
| Held runs are dropped only if they alone exhaust the limit | 93 to 282 | 48 to 179% |
| **Both** | 102 to 248 | 100 to 161% |
| Both, and no stale credits | 46 to 150 | 98 to 125% |

**Wrong guess: the share alone ends the loop.** The window was expected to shrink until nothing is dropped. In one trace it grew to the leader's limit instead, because the drops lengthened the cycle and with it the
target delay. Held runs took 1 to 2 MB of a limit of 3 MB, and slots that were durable 100 ms later took the rest. The flag that keeps the held runs has to be in the slot, because `isMemoryLimited` also stops the
outbox from counting a stall. So it needs level 3.

**Not built: all repetitions through one lane.** They would never be held again, but one writer would carry a node's whole backlog, and new runs would have to queue behind them.

## The first seconds

With all three fixes, the first three seconds after the heal have 48 to 81%, 75 to 91% and 58 to 102% of the load. In the one traced run, four of twelve nodes were demoted for 3 s just after the heal,
the remaining writers carried about 90%, and a probe of the target delay then halved the window. With half of the links free, `OutageTest` has the full rate in the third second.
