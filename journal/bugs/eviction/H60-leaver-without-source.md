# A lagging leaver lost its last source in a rolling restart

**Found by** a model-run test of the clients' record.

**How it showed.** A node lagged by 20 MB, and left. The two others then left and joined again, in turn. The node answered all the time, but ended as `EVICTED`, 1,400 messages before its removal.

**Cause.** [H48's fix](H48-lagging-leaver.md) made the new leader retain the log, but a new node holds no slot from before its admission. Only the last voter waited for leavers, and
only lagging voters kept their sources. The same happened if the laggard and its sources left in one view, beside a newer node.

**Fix.** `LeaverSources` delays one leave if no remaining voter holds the slots that a leaver may need. Each status already names the node's stable slot, which starts at its admission.
`model/leave.pml` has the rule, and a planted bug without it.

| Option, on paper | Why not |
| --- | --- |
| The oldest node stays while any leaver runs | It would wait although a younger node holds the backlog too |
| A removed node keeps serving the leavers | It knows neither their positions nor the other sources, and two such nodes could wait for each other |

**A host of several members.** A model-run test of this fix replaced both members of the last source in turn. The node stayed, but the leaver knew only its former members, and a new
delegate announces itself only to the view. A report now names the member's entry slot, and a member that the leaver knows stays too. Announcing each takeover to all former
leavers was rejected on paper: it would connect to up to 2,048 addresses. `lastOldMemberOfASourceStaysForALaggingLeaver` failed without this.

**Cost.** That leave lasts until the leaver has its backlog, or has been silent for 2.5 s. A crash or an eviction of the last source still ends the leaver as `EVICTED`.

**Test.** `LaggingNodeTest.lastSourceOfALaggingLeaverStaysBesideNewerNodes`. All four cases failed without the fix.
