# A deposed delegate refused sends with a false `NO_MAJORITY`

**Found by** a model that read the logs of 400 members of 0.4.0 with pauses, and repeated the case on one machine.

**How it showed.** A delegate paused for 1 s and was deposed. On resuming it refused hundreds to thousands of sends within 200 ms, although its node always had a majority.

**Cause.** A follower dates fetched records with the time at which it last saw the log end before them. A delegate did not update that time, so it stayed at the start of its term.
If the backlog took a second fetch, the lease in those records seemed to have expired long ago.

**Fix.** `Follower.consumeOwnRecords` updates it with each commit. That time precedes every later record, so no lease becomes too long. It costs one store for each turn.

**Test.** `DelegateTest.deposedDelegateKeepsItsLeaseWhileItReadsItsBacklog` fails without the fix.
