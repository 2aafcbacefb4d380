# L32: frames of another group or generation took effect

**Found by** a model that tested 0.4.0, with two separately founded groups of one name and one authority.

**How it showed.** A joiner with seeds in both was admitted by both. It then ended the healthy members of one with removal notices, or took the other's durable point and accepted
sends before any sync: 5 and 8 accepted messages were lost in two runs. A rejoin of a memory-only member entered the other group through a reused address of its last view.
A host that had moved, with an empty directory, took part in the restart of its old group and sent its orders there.

**Cause.** Only a used data directory told groups apart, and only in the admission. The handshake has the name alone, a memory-only group had no id, and
the handlers of `RemovalNotice`, `DurableSlot`, probes, status requests and skip snapshots took any source.

**Fix.** See [the decision](../../decisions/group-identity.md).

| Part | Class |
| --- | --- |
| A connection carries its sender's group id and generation | `GroupTagFrame` |
| One check before both stacks | `GroupFilter` |
| A joiner selects one group, and names no node to any other, so no other leader admits it | `GroupSelection` |
| An empty directory answers only the restart of a group that a seed names | `GroupSelection.acceptRestart` |
| A memory-only group has an id from level 3 on | `Features.groupId` |
| A rejoin keeps its group | `MemberConfig.previousMembership` |

**Tests.** `SecondGroupTest` has thirteen cases, with members of the previous release, a memory-only group before and after level 3, a forced generation beside its excluded members, and a return to a backup.
Each fails with the filter, the selection and the rejoin's group disabled. A first version delivered frames in one direction only, which harmed nobody in three of four cases: a removal notice needs a probe from the other side. `GroupFilterTest` lists the modules that each kind of frame reaches, and `TcpNetworkTest` checks the tag across a reconnection.
One random seed in seven runs beside a `SecondGroup`.

**Cost.** One frame of 30 bytes for each connection, twice for a joiner, and a few comparisons for each received frame. A joiner without shared memory needs one more round trip if its seed is the leader.
A rejoin now fails if its group was founded again in the meantime. An empty directory no longer answers a restart while all its seeds are down.

**What is left below level 3.** A member of 0.4.0 sends no tag and checks none. Such a joiner can still be admitted by two groups of level 2, and such a member of another memory-only group still admits a rejoin.
A memory-only group that has dropped a departure, after 2,048, admits any rejoin that has no group id.

**A regression of this fix.** A model that tested it crashed all members, and emptied the host whose two members were everybody's seeds. Release 0.4.0 restarts then. Now the group waited and offered a force,
and the emptied members advised a founding. The wait stays: such a member has the same inputs as one that has moved to a new group, whose old group asks for it by name and address.
Both sides now name the remedy, a waiting member as a seed. The emptied member names the address, and no longer advises a founding once it has ignored an inquiry.
The group cannot tell it from a member that is down, because it sends that group nothing. So its message says that such a member needs a seed and no force, and still offers the force for the other cases.
`SecondGroupTest.emptiedSeedsAndTheirWaitingGroupNameTheMissingSeed` checks both messages, and that the remedy restarts the group.
This is known issue O59. The script that showed it still gets no restart, and holds with one intact seed (one run each).
