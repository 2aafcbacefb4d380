# Zones

## The problem

Archives and coordinators were spread over hosts, and knew nothing larger. Seven archives in three zones are at best 3, 2 and 2. The group then survives a zone, but a restart
needs 5 of 7, and so needs the zone with three. With bad luck, four archives or all three coordinators are in one zone.

## Where the zone is kept

| Option | Verdict |
| --- | --- |
| A component of `Peer` | It is a public record, and is in every view record, archive and snapshot. The API module cannot name a feature level |
| A component of `Joiner` | Known before the first choice of archives. But the members of an upgraded group have joined at level 1, where the codec removes it, so they would all have to restart again after `finalize` |
| **A command of each delegate** | `RecordZone` sets `Node.zone` whenever the state differs from the delegate's configuration. One path serves a join, a takeover, a restart and `finalize` |

The cost is that a new node has no zone for one round trip. If it is promoted in that time, it may get an archive and lose it again.

## The choice of roles

One function, `Zones.spreadMembers`, replaced the two separate spreads over hosts. It keeps distinct hosts first, because the restart's margin counts hosts, and takes the zones in turn.
It is a stable sort, so current archives keep their positions. Without zones its result is the earlier one, which `ReleasedLevelTest` confirms for the coordinators. It therefore needs no branch on the level.

| The default number of archives | Verdict |
| --- | --- |
| Two for each zone | Wrong for three hosts, for four zones, and for unequal zones: 2, 1 and 1 hosts tolerate a zone with 3 archives, and not with 4 |
| Lower the restart's margin to a plain majority | Rejected: the margin is what tolerates an old copy of a directory |
| **The largest size that tolerates the loss of its largest zone best** | 6 for three zones, 7 for four, and the earlier default for none, one or two |

The size follows from all undrained members, and not from the healthy ones. Otherwise a failed disk would lower the number of copies.

No quorum changed, so the models did not. The warnings call the restart's own margins, which moved to `Quorums`.

## On real processes

Single runs of `scenarios/three_zones.json`, on 16 cores of a busy machine that also forwards the packets. Every invariant held.

| Stall, ms | Each zone is cut off | Its six members rejoin |
| --- | --- | --- |
| fc000a3c | 309, 304, 134 | 240, 213, 146 |
| c4317b00, with the faster failover | 241, 335, 275 | 422, 478, 417 |

On an idle machine with 32 cores, 2aba8c03 stalled for 296, 305 and 335 ms, and its rejoins for 101 to 120. So the slow rejoins above were the machine's load.

### The zone with the leader

Traces of real processes showed that the failover ends after about 140 ms, and demotes only the leader. The zone's other two nodes remained writers until their own silence of 240 ms plus four round trips,
and the messages that they had taken waited for that. The senders' resend timeout did not help, because it is three times the last latency, which included the stall.

| Option | Result |
| --- | --- |
| Name them as leaves. A new round used to excuse silent nodes for 240 ms, which only a new epoch needs | Ten simulated cuts: 122 to 258 ms became 122 to 193. On real processes, with the next row, 218 and 217 over a p99 of 53, because some messages still waited for the demotion. We suspect the limit of one leaf while senders are throttled. Not kept |
| **Restore no node with an overdue probe** | A bug: the former leader still counted as responsive, so the next demotion gave it its roles back. Not measured by itself |
| Demote in the `Recover` command every node that has ignored a probe for half of the timeout | Not built. A saturated group would lose many nodes that are only late |
| A new leader demotes every overdue node for 240 ms, while its predecessor is overdue too | 231 over a p99 of 77, of which one cold turn took 37 ms. But a zone without the leader then stalled for 261: its nodes did not all become leaves, and a third of the nodes is the limit for those. Not kept |
| **The leader demotes a zone of at least two nodes once all of them are overdue** | One run of two cuts on 16 busy cores with 11% steal time: 202 and 192 over a p99 of 63. The rejoins stalled for 214 and 230 |

One run of the file with the first two rows, on 32 cores with 12% steal time, stalled for 50, 61 and 68 ms over a p99 of 82. Its rejoins stalled for 140, 548 and 593,
with a [takeover timeout](takeover-stalls.md#a-shorter-takeover-timeout) that was too short for its cold members.

## Wrong guesses

- We wrote that three zones of two hosts need a force. The test of that row failed: 2 silent members plus the largest answering host are 3 of 6, which is no majority.
- The first status used the last durable state. That advances only with archived changes, so after a zone had rejoined it showed 3, 3 and 0 archives indefinitely, while the group had 2, 2 and 2.

## Not built

Routes ignore zones. A tree per zone would cross between zones once for each block, which matters where that traffic is billed. Nothing measured here needs it.
