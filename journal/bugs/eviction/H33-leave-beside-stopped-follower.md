# A leave just after a follower stopped ended a memory-only group

**Found by** a model-run attempt to break the fix of [the same case with a silent host](H19-leave-after-silent-crash.md).

**Symptom.** A follower on the leader's host is stopped, and the third member leaves 10 ms later. The view of the leader and that follower commits, and has no majority.

**Cause.** The leave waited for a fresh answer of each *node*. That answer listed followers whose last heartbeat preceded the request.

**Fix.** An answer has the age of each member's heartbeat. A member counts if the probe's time minus that age follows the request, which needs no common clock.
One age for the whole node would be smaller, but a stopped follower would then hide its running neighbors for 500 ms.

The search for the same mistake found four more:

| Mistake | Fix | Test in `DepartureTest` |
| --- | --- | --- |
| An operator's eviction, and the eviction of a lagging voter, needed no fresh answers | `RemovalGuard` checks every removal of a running voter | `evictionWaitsForTheRemovalOfAMemberThatHasJustStopped` |
| A set of leaves was checked against the time of one of them | The latest request counts | None |
| If all left, the member that should leave last could be removed while an earlier one was skipped for lack of answers. The last voter might then have no snapshot, as in [H7](H7-leave-never-ends.md) | That member's removal is never requested | `joinerDoesNotFailBecauseItsDonorsAreLeaving(true)` |
| A leaver that ended as `EVICTED` was told to rejoin | `shouldRejoin()` is false after `leave` | `leaverThatCannotReceiveItsLastMessagesIsToldSo` |

The third was a regression of H19's fix. That test had caught it, and had been changed to wait instead.

**Cost.** The removal of a running voter waits for the next probe, up to 100 ms. Beside idle followers it can need two.
A crash *after* those answers [can still stop the group](O10-crash-before-view-delivery.md).

**Test.** `DepartureTest.leaveWaitsForTheRemovalOfAFollowerThatHasJustStopped`.
