# W25: retained history is reported as trimmed, and `oldest` skips it

- **Found by** models that tested 0.4.0 on real processes. `oldest` started at index 677 instead of 1, without an error, while `archive read` printed the earlier messages.
- **Causes.** Archives copy only the history of their own generation, so earlier history stays with those who wrote it. Three things hid them:
  1. A forced restart dropped the old views, and with them their archive members.
  2. The record keeps 32 former archive members by id, so rejoins displaced the holders.
  3. The lineage kept 32 generations.

  A holder that was down was not asked, and its absence counted as "trimmed".
- **Fix.** From level 3, each restart records the holders' addresses in `Lineage.holderAddresses`, where they expire only with their generation, and the lineage has 1,024 generations.
  If the served history begins at a restart and a holder is absent, its disk fails, or an archive has generations that the lineage no longer lists, the subscriber
  ends with the new `HISTORY_UNAVAILABLE`, and `oldest` does not skip. At level 2, a force or a full table of former archives gives that answer too. See the [decision](../../decisions/start-of-the-history.md).
- **Tests.** `SubscriberStartTest`: `reportsAnAbsentHolderAfterAForcedRestartAndReadsFromItOnceItRuns`, `readsTheFirstGenerationAfter32Restarts` and the two tests of level 2.
  `LineageTest.listsOver32GenerationsAndTheirHoldersFromLevel3`. Only real processes cover cause 2.
- **Cost.** A view record grows with each restart, up to 1,024 generations. `oldest` fails where it used to skip, also if the absent holder is gone for good or has nothing left.
- **Rerun** on real processes: the four scripts (a force, 32 rejoins, 32 restarts, and 40 gateway restarts) and their controls held once each.

`ForeignHistoryTest.abandonedGenerationThatPrecedesTheLineageIsNotRead` restarts 33 times to leave the lineage. At level 3 the group now still knows that generation, and rightly refuses its directory, so the test runs at level 2, with the same assertions.

## The cases that the first fix left

A model reproduced each in the simulator. The first fix suspected an absent holder only where the served history began at a restart.

| Case | Fix | Test |
| --- | --- | --- |
| Within a generation, only a crashed archive has the history, or one whose disk fails | An absent holder matters at every index, unless a member's `TrimMark` shows that its retention has deleted the preceding message | `SubscriberStartTest.doesNotSkipHistoryThatOnlyACrashedArchiveHolds`, at levels 2 and 3, and `doesNotSkipHistoryThatOnlyAnUnreadableDiskHolds`. `startsAfterWhatTheRetentionHasDeletedAlthoughAnArchiveIsDown` guards the other side |
| A holder runs, but is not listed: after a force at level 2, or at a new address | Before it reports `HISTORY_UNAVAILABLE`, the subscriber asks every member | `reportsThatAForcedRestartAtLevel2HasNotRecordedTheHoldersAndFindsOneThatRuns`, `readsFromAHolderThatReturnsAtAnotherAddress` |
| Found on real processes by a model that tested this fix: the holder has moved, and another member has its former address, so no address was absent | The subscriber asks every member for any gap that no `TrimMark` explains. A holder also counts as absent if the member at its address has another name. The lineage has no names, so that covers only the last 32 former archives | `readsFromAMovedHolderWhoseFormerAddressAnotherMemberHas`, `HistorySourcesTest` |
| The same model: an unreadable sector in a current archive's history made `oldest` wait for ever | During the search, a current archive reports a failed read as a former one does | `startsAlthoughACurrentArchiveCannotReadItsHistory` |
| A restart at level 3 hid that an earlier force had recorded no holders, and that the table of 32 was full | `Lineage.omitsHolders`. A full table counts at every level | `LineageTest.restartAtLevel3DoesNotHideThatAnEarlierForceRecordedNoHolders` |
| A position in an unlisted generation got `HISTORY_TRIMMED` with index 0 | It takes the path of any other gap, and gets `HISTORY_UNAVAILABLE` with the next served index. Such a generation stays unreadable, because its end is unknown | `reportsAGenerationThatLevel2NoLongerLists` |
| `HISTORY_ABANDONED` had index 0 for a whole abandoned generation | From level 3, the lineage keeps the last 32 generations that a force has dropped, with their ancestors. It relies on the cut of [W42](../restart/W42-force-restores-beyond-the-end.md) | `AbandonedGenerationTest.subscriberOfAnAbandonedGenerationGetsTheSharedIndex` |

On real processes, with both archives of five members killed, `oldest` started at 2,315 before. It now fails with their addresses, and starts at 1 once one directory runs at a new address.

**Cost.** One rename and one more sync of the directory for each deleted history file, and one inode. `oldest` fails, with the index to start at, if a former archive is absent and no running member has deleted
the preceding message itself. That includes directories that only 0.4.0 has trimmed, files that an operator has moved away, and successors with larger disks, each until the next deletion.

**Left, as H105.** If no directory of a force knew the abandoned generation, the index stays 0. The group cannot derive it: in the test, the two histories differ from index 127 on, while the force has recovered 139.
Only the subscriber could know, from a position that names its generation's parent and start. That changes the format of stored positions.

**Left by design.** History that a running archive's retention has deleted counts as trimmed, although a stopped member may have it. The error's message, or a warning at the start of `oldest`, names that member.

The simulator's check of a subscriber's failure accepted `HISTORY_UNAVAILABLE` only after a restart. It now accepts it once any member has stopped.
