# No host has a majority of the archives

## Problem

A message is durable once a majority of the archives have synced it. In [L34](../bugs/archive/L34-archive-majority-on-one-host.md) that majority was on one disk, and 223 delivered messages were lost.

## Options

These were compared by reasoning about the quorums. Only the chosen ones were built.

| Question | Option | Result |
| --- | --- | --- |
| Where the rule lives | Durability needs syncs on two hosts | Rejected. It changes the durable point and the restart's quorums, and stops a group whose only other host has a failed disk |
| | The leader takes at most half of the archives from each host | Chosen. It changes no format or replicated rule, and no choice that was already safe |
| One of three hosts has a failed disk | Replace its archive on another host | The former rule. One more lost disk loses messages |
| | It keeps its position while the others are a working majority | Chosen. Both other hosts then sync each message |
| The other hosts' disks are no working majority | Stop delivering | Rejected. No other host can hold an archive, and the manual promises a replacement after a second. `status` warns |
| A drain that leaves two hosts | The host keeps its archive | The command could not tell a kept archive from one that is still moving, and would no longer mean that the host can stop. The leader does this only if hosts are lost after the drain |
| | Two archives on each remaining host | Safe, but a rolling drain would then take a further snapshot for each host, and the loss of one more host would stall delivery |
| | Refuse it | Chosen, as for three hosts of one member. Only the contacted member checks, because the replicated transition must stay that of level 2 |
| The default on two hosts | 3 | One host always has a majority |
| | 2 | Neither archive is safe to stop in a view of under five, which would block rolling upgrades |
| | 4, if each host has two members | Chosen. Otherwise it stays 3, with the warning |

An explicit `archive-members` is never changed, so an odd one on two hosts gets the warning.

On real processes, the third host left instead of being drained. The other two got two archives each. One disk then hung for 0.7 s, all were killed, and the other disk was emptied:
the group restarted by itself after index 2,159, and the subscriber had 2,156 (one run). A wrong guess was that two empty archives of four would need a force.

## What failed

The first version counted every member without a known fault as working. When a second host's disk hung, it replaced that archive by another member of the same host, and not by one of the working host.
`FullLogTest` found that. While delivery waits, no member on the host of a waiting archive counts as working now. The set is spread again once such a member syncs.

## Limit

The rule holds for the set that the leader selects. Between a change of the view and the snapshots of the new archives, the former set stays in force.
