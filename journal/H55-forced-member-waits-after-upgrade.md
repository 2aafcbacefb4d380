# H55: a member that was forced to run alone under 0.1.0 waits after the upgrade (open)

**Found by** a model-run test of upgrades, in two runs of two. It waits for a member that the force had given up. A directory of 0.2.0 does not.

**Cause.** `MemberRecord.inferSecondCopy` exempts a record with a forced restart, and those of 0.1.0 do not store one.

**Not tried.** A generation above 1,000 shows a force, but not whether others have joined since. Waiting is safe, and a second force ends it.
