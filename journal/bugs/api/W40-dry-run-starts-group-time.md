# W40: a lone founder's dry run made its wrong clock the group time

**Found by** a model that tested 0.4.0's operator procedures, on real processes.

**Symptom.** A founder whose clock is 600 s ahead runs `swap --dry-run` before a second host joins. The group's first message is then 599 s ahead.

**Cause.** A leader without a second clock stamps a slot only if an application needs the time, and took every block for a message. An order module's trial appends probes to the live lanes.

**Fix.** Until the time has started, the leader looks for a run that is no probe. Afterwards nothing changes, so the message path has no new work.

**Test.** `GroupTimeTest.dryRunOfALoneFounderDoesNotStartTheTime`.
