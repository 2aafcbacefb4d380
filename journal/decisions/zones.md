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

The goal of 250 ms is missed whenever the zone has the leader, which it had three times in the second run. The next leader is known after 160 to 200 ms. We have not traced the rest,
nor why the rejoins differ; the machine's load was not the same.

## Wrong guesses

- We wrote that three zones of two hosts need a force. The test of that row failed: 2 silent members plus the largest answering host are 3 of 6, which is no majority.
- The first status used the last durable state. That advances only with archived changes, so after a zone had rejoined it showed 3, 3 and 0 archives indefinitely, while the group had 2, 2 and 2.

## Not built

Routes ignore zones. A tree per zone would cross between zones once for each block, which matters where that traffic is billed. Nothing measured here needs it.
