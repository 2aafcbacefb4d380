# H52: a restart waited for good, although every directory answered

**Found by** the simulator: 4 of 4,000 seeds of `--archive --members 3..7`. They had two causes.

| Seeds | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 720239, 723078 | "too few archives have answered", naming a member whose directory was there | A [learner that replaces a failed archive](../archive/H3-too-few-working-disks.md) could be listed beside its own crashed predecessor. A restart counts [a directory once](L1-one-directory-one-member.md) | The learner takes its predecessor's position |
| 722090, 723064 | "knows a later view", which no directory had | A disk that could not store a restart's proposal wrote a marker for it. A proposal has the revision 0, and 0 also meant that no marker was requested | No marker is written for the revision 0, and an existing one is ignored |

Counting the predecessor as answered was rejected: for a cloned directory, that is the loss of L1.

**What remains.** A record of an earlier build of 0.3.0 that already lists both identities needs a forced restart. Take archives A, B and B', and a directory with the identities
B and B'. In the first run, B crashed and came back as B'. In the second, B' started from a copy of B's directory, B and A accepted more, and A is an old copy. The answering disks are
the same, and a restart without B loses messages in the second run. `recordThatListsOneDirectoryAsTwoArchivesRestarts` is expected to fail.

**Tests.** `RestartAfterDiskFaultTest`.
