# W29: dead archives were "synced" and "safe to stop", and the page said "healthy" beside a failed one

**Found by** a model that tested the operator's tools of 0.4.0, on real processes and in a browser.

**How it showed.** 15 s after two of three members were killed, `status` called all three archives synced and safe to stop. Beside a failed archive, `status` exited with 1, and the page's verdict was "healthy".

**Cause.** The states follow from ordered reports, and count time in checkpoints. Both stop with the log. The page and the command each had their own list of conditions.

**Fix.**

- Without a majority, `getStatus()` calls no archive syncing or safe to stop, and the table prints "unknown". A new constant `UNKNOWN` was rejected: commands of 0.4.0 could not decode it, and exhaustive switches of applications would throw.
- `StopSafety` restricts the operator's report by the coordinator's observations. A silent member no longer counts until its eviction, and neither does one whose disk has failed. Without a coordinator's answer, nothing is safe.
- `MemberReport.findFailure` decides both the exit code and a red verdict. A cause that only concerns the serving member's readiness is amber.

**Tests.** `DurabilityTest.noArchiveIsSyncedOrSafeToStopWithoutAMajority` and `silentArchiveMemberMakesTheOthersUnsafeToStopBeforeItsEviction`, `ArchiveTableTest`, and "has a critical verdict exactly if the status command fails" in `page.test.js`.

**Cost.** None on the message path. A member's health has one more byte.

**Left.** A claim is as current as the majority's lease and the coordinator's last report. `Member.getStatus()` does not block, so it lacks the coordinator's observations.
