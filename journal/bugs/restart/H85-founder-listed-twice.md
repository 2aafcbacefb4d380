# H85: a restart's first view listed one directory as two voters

**Found by** `bin/baton simulate --archive --seeds 7003309` at 946fe5ce. It is open. The seed passes at e2a188db, so it depends on the timing.

**Symptom.** Five members are on one host. m4 restarts the group, and crashes before the first view. Its node continues under another delegate, and m4 joins again from the same directory.
The first view is prepared with six voters, both identities of m4 among them, and the other four members crash. The next restart waits for ever: "no answer from" the first identity.
All five directories are intact, and nothing is lost.

**Cause.** A print of the waiting restart showed the six voters, and both identities in m4's record. A directory answers for one voter, and a view on one host needs all of them.
The rest is from reading. `ArchivePolicy.isPromotable` keeps a learner out while a former identity of its directory votes. But `RecordKeeper.listFormerIds` reports only identities that the *view record* lists,
and until the first view is prepared, that record has the views of the earlier generation. It lacks the founder's new identity.

**Not tried.** Also reporting the identities that vote in the current membership. The force that the message names was not run on this seed.

**Test.** `ReturningFounderTest` crashes the founder once three others have restored their snapshots, and all members once its new identity is a voter in its record. One of 20 seeds then waits, for the earlier identity alone,
so the expected failure tries seeds until one does. With the second crash after the removal of that identity, all 20 restart. A crash of the founder after only one or two others never listed it twice, in 30 runs.
