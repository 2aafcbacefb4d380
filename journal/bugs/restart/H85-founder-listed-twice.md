# H85: a restart's first view listed one directory as two voters

**Found by** `bin/baton simulate --archive --seeds 7003309` at 946fe5ce. It is fixed. The seed passes at e2a188db, so it depends on the timing.

**Symptom.** Five members are on one host. m4 restarts the group, and crashes before the first view. Its node continues under another delegate, and m4 joins again from the same directory.
The first view is prepared with six voters, both identities of m4 among them, and the other four members crash. The next restart waits for ever: "no answer from" the first identity.
All five directories are intact, and nothing is lost.

**Cause.** A print of the waiting restart showed the six voters, and both identities in m4's record. A directory answers for one voter, and a view on one host needs all of them.
`ArchivePolicy.isPromotable` keeps a learner out while a former identity of its directory votes. But `RecordKeeper.listFormerIds` reported only identities that the *view record* lists,
and until the first view is prepared, that record has the views of the earlier generation. It lacks the founder's new identity.

**Fix.** `listFormerIds` also reports the identities that vote in the current membership. The rejoined member stays a learner until its former identity is evicted, as it does in an established group.
The restart's rule, and so the model, is unchanged: the other readers of that list count an identity only for a recorded view that has it, and those identities were reported before.

**Rejected.** Comparing `directoryId` on the leader needs a report of the crashed voter, which a new leader may lack. Counting a directory for both identities at the restart would weaken its margin.

**Test.** `DirectoryIdentityTest.firstViewListsTheDirectoryOfARejoinedFounderOnce` crashes the founder at several delays after it has entered. Of 15 delays from 0 to 400 ms, that of 100 ms failed without the fix.
`ReturningFounderTest` crashes the founder once three others have restored their snapshots, and all members once its new identity is a voter in its record. Without the fix, one of 20 seeds then waited for the earlier identity alone.
With the second crash after the removal of that identity, all 20 restarted. A crash of the founder after only one or two others never listed it twice, in 30 runs.

**Not repaired.** A record that already lists both identities still needs a force, which was not run on this seed.
