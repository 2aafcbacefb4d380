# H46: a hung application on the last leaver blocked the restart

**Found by** a model-run test of clients' records, on real processes.

After an orderly shutdown, the candidate's client hung in its snapshot or its restore. No view came within 130 s.

**Cause.** The last leaver had the longest archive, so it was always the candidate. A founder that [resigns](H5-one-member-blocks-restart.md)
can no longer promise, which a view of one cannot tolerate. The first view also needed that member as a voter.

**Fix.** The sole voter is now the last choice as the candidate, and its directory counts for the first view while it is only a learner.
It still reports its silent seeds, which protect against its own old copy, although it no longer decides.

Rejected on paper: letting the restart's record hand the view over to all answering members. A resigned founder would still have had the only
copy of the last slots.

**Cost.** The candidate downloads the last slots. The last leaver can miss the first view, and then gets the restart in its snapshot.
With `archiveMembers` of 1, no other candidate exists, and the restart still needs that application.

**Test.** `LastLeaverTest.oneHungApplicationDoesNotBlockTheRestart`.
