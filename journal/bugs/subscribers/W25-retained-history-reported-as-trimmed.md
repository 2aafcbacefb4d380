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
- **Not fixed.**
  - A restart at level 2 records no holders, so their history is reported as unavailable although one may run.
  - A position in a generation that the lineage no longer lists still gets `HISTORY_TRIMMED` with index 0.
  - Within one generation, history that only a crashed archive has, because no successor has copied it yet, counts as trimmed. `SubscriberStartTest.doesNotSkipHistoryThatOnlyACrashedArchiveHolds` shows it, as an expected failure.
  - `HISTORY_ABANDONED` has index 0 if the lineage never listed the position's generation. The group knows no shared index then.
- **Rerun** on real processes: the four scripts (a force, 32 rejoins, 32 restarts, and 40 gateway restarts) and their controls held once each.
  The absent holder has run only in the simulator.

`ForeignHistoryTest.abandonedGenerationThatPrecedesTheLineageIsNotRead` restarts 33 times to leave the lineage. At level 3 the group now still knows that generation, and rightly refuses its directory, so the test runs at level 2, with the same assertions.
