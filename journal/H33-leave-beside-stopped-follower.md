# A leave just after a follower stops ends a memory-only group

**Found by** a model-run attempt to break the fix of [the same case with a silent host](H19-leave-after-silent-crash.md). **Open.**

**Symptom.** A follower on the leader's host is stopped, and the third member leaves 10 ms later. The view of the leader and that follower commits, and has no majority.

**Cause.** The leave waits for a fresh answer of each *node*. That answer lists followers whose last heartbeat precedes the request.

**Untried fix.** Report the age of the followers' heartbeats, and count only the later ones.

**Test.** `DepartureTest.leaveWaitsForTheRemovalOfAFollowerThatHasJustStopped`, which is expected to fail.
