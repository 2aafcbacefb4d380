# H55: a member that was forced to run alone under 0.1.0 waits after the upgrade

**Found by** a model-run test of upgrades, in two runs of two. It waits for a member that the force had given up. A directory of 0.2.0 does not.

**Cause.** `MemberRecord.inferSecondCopy` exempts a record with a forced restart, and those of 0.1.0 do not store one.

**Fix.** The snapshot of a forced generation says that it was forced, and names the restart as the reason of each departure that it caused. If the record's last
departure is one of those, and it lists no other voter, nobody has joined since.

**Wrong guess.** That only the generation number shows a force, which would not tell whether others have joined since.

**Tests.** `LegacyHistoryTest.memberThatWasForcedToRunAloneRestartsAlone`, and `forcedMemberThatHadASecondMemberSinceWaitsForIt`, which guards the other direction.
