# Group time and ticks

## Problem

A model-written trial of 0.3.0 had to put each sender's clock into the payload and take the maximum, so one fast clock expired
everybody's orders, and an idle group expired none. A time that never decreases makes one error permanent: a leader that is a year ahead
for one slot stops all expiry for a year. So the two directions are not symmetric. Being behind heals, and being ahead does not.

## Where the time is

The proposer puts it into the slot, and execution takes the maximum with the previous one, so equality and monotonicity do not depend on
the proposer. The archived slot, the snapshot header, the epoch's start and the node's snapshot each carry it. It is not in `GroupState`,
which would then change, and be hashed and published, with every slot. A message pays nothing: the cursor has one more final field.

## Which clock

Only the last option was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| The leader's wall clock, never decreasing | One wrong leader is permanent |
| The same, with a limit on each step | A wrong leader still gains the limit in every slot, and a restart after a weekend needs a large step |
| Voters refuse a slot that is far from their clocks | A clock could then stop the order |
| Clock readings in the log, and the median in the execution | Up to 400 readings per checkpoint, on every node, for a result that the trusted leader can compute alone |
| The median of the runs' timestamps | An idle group has none, and a single sender is the whole sample |
| **The leader's monotonic clock, kept between the lower and the upper median of the hosts' clocks** | Chosen. It costs 8 bytes in a heartbeat, and a sort every 50 ms on the leader |

- A sample is an interval, from the echoed probe to the arrival. With a point, a pause of the leader would make all other clocks look slow.
- With two clocks, the two medians are the two clocks. The time runs on between them, so a step of either has no effect.
- Samples are by host. The first version had them by node, which counts a wrong host twice if one of its members shares no memory.
- A leader with no second clock stamps only slots with runs or a tick. Otherwise a lone founder's checkpoints would set the time before anybody could object.
  With a second clock it stamps every slot. Otherwise a successor in an idle group would continue from the last message, hours ago.
- A time that is ahead runs at nine tenths of the speed. Stopping it would stop expiry, and half speed would double every order's lifetime.

## Ticks

A tick changes the application's state, so it must be in the history and durable before its callback. That costs a sync.

| Option | Cost in an idle group |
| --- | --- |
| A callback for each checkpoint, not archived | None, but a replay would lack it, and a restart could revive an expired order |
| An archived tick each second, always | 86,400 syncs a day in groups that never use one, and new events for clients of 0.3.0 |
| **Only while a member asks**, at the shortest interval in the leader's status table | Chosen. No sync without a request (`GroupTimeTest`). With one, real daemons wrote 1,128 bytes in 12 syncs in 11 s |

A busy group ticks too, although its messages have timestamps: an application that expires orders only in `onTick` would otherwise fail under load.

## Measurements

40 members on four emulated hosts, 300,000 FIX messages/s of 395 bytes, compressed 2.9 times, on a quiet 32-core machine. Three alternating runs of
the commits before and after the timestamps, without ticks:

| | p50, ms | p99, ms | CPU s per million deliveries |
| --- | --- | --- | --- |
| Before | 7.34, 4.46, 4.23 | 629, 9.2, 8.5 | 1.24, 1.25, 1.20 |
| After | 4.92, 4.15, 4.36 | 10.7, 7.9, 8.0 | 1.27, 1.16, 1.21 |

No difference shows. The first run waited 217 s for virtual CPUs, and the second 66 s, against at most 11 s for the others.

Three real daemons on three hosts, with libfaketime on the founder, which stayed the leader: its clock started 2 days ahead, stepped to 30 days ahead, and then
to 20 minutes behind. The members had equal ticks, and each arrived 8 to 161 ms after its timestamp by the correct clock, on four shared cores.

158 random seeds with `--clocks` passed, 88 of them with an archive. They find the planted bugs `LEADER_TRUSTS_FASTEST_CLOCK` and `HISTORY_OMITS_TIME` in seed 3, and a script finds `RESTART_FORGETS_TIME`.

## What remains

- A group that delivers while all of its members are on one host has one clock. If that is a day ahead, the time needs ten days to return. Only refusing sends until a second host joins could prevent that.
- Of two clocks, nobody can tell which is wrong. At a founding or a restart the slower one wins, until a third host joins.
- Random seeds check only that the time is never ahead. The scripts in `GroupTimeTest` check that it is not behind.
