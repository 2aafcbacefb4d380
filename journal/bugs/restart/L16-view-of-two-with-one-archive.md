# Replacing one of two members left one copy

**Found by** a model-run test of the core.

**Symptom.** One of two members leaves as its replacement is promoted. The view of two has one archive, and accepts sends. The loss of that one directory then loses them.

**Cause.** Archive members are chosen among the voters that stay, and a learner writes the second copy only if the *current* view has one voter.
A change that removed one voter and promoted another met neither rule.

**Fix.** No change promotes a learner while it reduces the remaining voters to one. A leave waits for the promotion, and then for its successor's snapshot, so the
group never has a single copy. An eviction cannot wait, so it goes first, and the learner follows with the second copy.

**Cost.** One more view change.

**Test.** `DurabilityTest.replacementOfOneOfTwoMembersKeepsTwoArchives`.
