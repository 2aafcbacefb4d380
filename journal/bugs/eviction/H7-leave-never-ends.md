# Orderly shutdowns hung

**Found by** model-run tests of the restart, of the clients and of the promises.

| Symptom | Cause | Fix | Test in `DepartureTest` |
| --- | --- | --- | --- |
| The last `leave()` never ended if it followed its delegate's | Only a change of the report triggered the check, and that request was lost in the takeover | The leader checks on every tick | `lastMemberLeavesDuringItsTakeover` |
| Socket clients that all left ended as `CLOSED` after 10 s | The leader left last. If it had no archive, the archive members waited for a snapshot from a client that had gone | A synced archive member leaves last | `allMembersLeaveWithoutAnotherSnapshot` |
| Daemons that rejoined meanwhile exited with 1 | Eight refusals of leaving donors, 50 ms apart, failed the join | A leaving donor marks its refusal, and counts as absent | `joinerDoesNotFailBecauseItsDonorsAreLeaving` |

`LeaveTest` missed all three: its members have a host each, and its applications take snapshots to the end.

## Leavers whose archives are all rebuilding

**How it showed.** Two members with snapshots crashed in turn, and the two others could not take one. Both left. Embedded members waited for good, and socket clients ended
as `CLOSED` after `leave-timeout`. A client that has shut down its sending side can never answer a snapshot request.

**Cause.** An archive member stays until its successors have snapshots, even if it has none itself, and nobody stays to take one.

**Fix.** The leader does not wait if every voter is leaving, and the first snapshot has failed on every archive member and nominee. A first version asked only that none
be known as synced, which a new leader or a stalled disk could also satisfy. Evictions already reach the same views,
so no quorum changes. While any member stays, the leave still waits: the leaver's segments may be the only link to the former archives' snapshots.

**Cost.** The restart needs the former archive members' directories, as it did after the `CLOSED`.

**Test.** `FailingSnapshotTest.allMembersLeaveAlthoughNoneHasASnapshot`, which also restarts the group.

## A leaving socket client that hangs

A model-run test reported that it blocks the next restart. In three runs on real daemons, a hung leaver was the last member, and terminated as `LEFT`. With a new client on its daemon, the group
restarted within 5 s. Without one it waited, because a daemon without a client takes no part in a restart. A hung leaver whose sends were pending could also stay in the group for good. Those sends
[now leave](../flow/H13-waiting-callbacks.md).
