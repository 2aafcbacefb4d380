# A hung joiner kept all others out of a view of one

**Found by** a model-run test of the core.

**Symptom.** The second member's application hangs in its first message. Healthy joiners are still learners after 90 s.

**Cause.** The second member enters the view with the second copy, so it is nominated as a learner. It stayed a nominee when it could no longer be promoted,
and every promotion waited until all nominees could be voters.

**Fix.** The next archive members are chosen among the promotable learners only. An earlier nominee keeps archiving beside them.

Simply dropping it would not work: a slow `takeSnapshot` also makes a learner lag, so each nominee would lose its nomination before its snapshot is written.

The first version still failed its test: the hung learner held the group's snapshot turn, for 30 s. Learners now take no turn. Turns protect the
senders' pace, in which a learner has no part.

**Test.** `DurabilityTest.hungSecondMemberKeepsNoOtherJoinerOut`.
