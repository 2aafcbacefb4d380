# The goodput collapsed after an outage

**Found by** a model that ran 0.4.0 on 40 machines, and then reduced the case to one machine and to the simulator.

**How it showed.** After an even partition of 8 s under senders that were not throttled, the group delivered 1 to 4% of its load for 25 s, and repeated 3.6 million runs.

**Causes and fixes.** [The decision](../../decisions/credit-after-an-outage.md) has the options and their numbers.

| Cause | Fix | Test that fails without it |
| --- | --- | --- |
| A sender assumed that a share reflects its demand two credits later. After an outage it executes dozens of credits at once that all predate that demand, so every sender took the whole window | A demand also counts only once a run is ordered that was sent while it existed | `SendCreditTest` |
| The outbox repeated dropped runs at once, whatever the window had become. Flow control counts only deliveries, so it had no effect on them | `ResendWindow` applies the share to every repetition | `ResendTest.lostRunsAreRepeatedWithinTheShare` |
| The leader dropped all held runs whenever its limit was exhausted, also by slots that were about to become durable | From level 3, it drops them only if nothing else can free the limit | `OrderingLimitTest.undurableSlotsThatExhaustTheLimitDropNoHeldRun` |

`OutageTest` runs four outages under an open load, and bounds the bytes that are written and not delivered. Its two even partitions fail without the fixes.
The minority's partition and the pause stay within its bound either way.

The finder's script on 20 real processes passed in five of five runs with a verdict, and so did its control. Between 1 and 2 s after the heal, the group delivered 3,890 to 8,567 messages of an offered 3,500, and 522 to 826 runs were repeated, against about 20,000.
Two earlier runs and a control had no verdict, because the busy machine did not carry the load before the fault.

**The same mistake elsewhere.** A minority that returns from a partition replays stale credits too, although the group has never stopped. The sender's rule covers that, and a bound at the leader would not.

**Cost.** A sender whose demand jumps beyond twice its backlog plus its allowance waits until one more of its runs is ordered. Each run has one more small object, and each slot one more byte.

**What remains.** A level-2 group drops held runs as early as before, and a member of 0.4.0 in it still spends stale credits. After a takeover, the node's senders hand all unaccepted runs to the successor
once, without the share. A third of the nodes can stay demoted for 3 s after a heal, which costs a group with nearly full links 10 to 40% of its rate for that long.
