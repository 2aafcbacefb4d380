# H93: an archive with a full disk took its position back every 5 s

**Found by** two models that tested 0.4.0 on real processes.

**Symptom.** A member was replaced for its full disk, nominated again at once, and failed again after 5 s. The group stayed at two copies, or with two archives stalled for 1 s each time.
After the fix of L34, that still happened with two archives and a spare on the other's host, and with a spare in another archive's zone.

**Cause.** A shortage of space counted as a failure only while the archive was open. The replacement closed it, and the leader then preferred the member for its host or zone.

**Fix.** An archive that is closed while an entry waits for space leaves its requirement with `SpaceMonitor`. The member reports a failed disk until the free space and the history cover that requirement, plus a snapshot if the directory has none to replace. It checks once a second.

| Option | Verdict |
| --- | --- |
| A growing backoff | The full member still returns, and a repaired one waits for up to the whole backoff |
| A failure until the space exists | One huge message, or a state that has shrunk, would keep a working disk failed for ever |
| The same, for at most 10 minutes | Chosen |

**Test.** `FullDiskTest.replacedMemberArchivesAgainOnlyOnceItsDiskHasSpace`. Both cases failed before the fix. On real processes, the scripts with zones, with a drain and with two archives passed once each, and so did two controls.
With three archives and a spare on the host of another, the script still reports two copies: by [the limit for each host](../../decisions/archive-hosts.md), the failed archive keeps its position. It started no new archive.

**What remains.** A disk that stays full is tried once in 10 minutes, and after each start of its member, which costs one such episode. A member of 0.4.0 returns as before.
