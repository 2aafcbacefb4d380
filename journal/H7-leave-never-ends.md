# Orderly shutdowns hung

**Found by** model-run tests of the restart, of the clients and of the promises.

| Symptom | Cause | Fix | Test in `DepartureTest` |
| --- | --- | --- | --- |
| The last `leave()` never ended if it followed its delegate's | Only a change of the report triggered the check, and that request was lost in the takeover | The leader checks on every tick | `lastMemberLeavesDuringItsTakeover` |
| Socket clients that all left ended as `CLOSED` after 10 s | The leader left last. If it had no archive, the archive members waited for a snapshot from a client that had gone | A synced archive member leaves last | `allMembersLeaveWithoutAnotherSnapshot` |
| Daemons that rejoined meanwhile exited with 1 | Eight refusals of leaving donors, 50 ms apart, failed the join | A leaving donor marks its refusal, and counts as absent | `joinerDoesNotFailBecauseItsDonorsAreLeaving` |

`LeaveTest` missed all three: its members have a host each, and its applications take snapshots to the end.

If no voter has a synced archive, and no leaver's application takes a snapshot, the archive members still wait. That needs an earlier fault.
