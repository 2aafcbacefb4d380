# The mechanisms and the size of the core, recounted

## Problem

A design review of 0.3.0 (3f69f05b) found many mechanisms for each job, and 0.4.0 was to replace them without growing the core. This is the count at the end of 0.4.0, at commit 17a9840e.

A model that had written none of the mechanisms made it. It read the class comments of the node side and the member side, and searched `baton-core/src/main` for timers, timeouts and comparisons with a half. The line counts are scripted,
and the others are judgments. A mechanism that 0.3.0 already had, and that the review did not list, is left out of the first three rows, so that their columns compare.

| Kind | 0.3.0 | 0.4.0 | Goal | Result |
| --- | --- | --- | --- | --- |
| Flow controls | 18 | 19 | At most 6 | Missed |
| Notions of silence | 11 | 12 | At most 4 | Missed |
| Definitions of a reachable majority | 6 | 5 | 1 | Missed |
| Retry loops | About 39; 43 by this method | 54, of which 25 use no shared helper | Shared helpers | Missed |
| Class names that occur twice in the core | 2 | 0 | 0 | Met |
| Meanings of "recovery" in the core | 3 | 3 | 1 | Missed |
| Lines of the core | 53,413 | 68,336 | No growth | Missed, by 28% |

## Flow controls

| State | Classes |
| --- | --- |
| Kept (15) | `SendQueue`, `SendCredit`, `CreditController`, `ReleasePacer`, `LateSenders`, `CallbackWaits`, `PipelinedSender`, `LagPolicy`, `ArchiveSpaceMonitor`, `OrderingSuspension`, `ProposalPacer`, the undecided slots of `Replica`, the waiting blocks of `LaneWriter`, `ModuleFrames`, `RepairBudget` |
| Replaced (2) | `LogSpaceMonitor` by `UndurableLimit`, and `BatchPacer` by `BatchInterval` |
| New (2) | `ExportBudget`, `StaleFrames` |
| Deleted | The wait of `RunForwarder` |

[The earlier count](overload-recovery.md#the-count-of-flow-controls) has the same total, with `TargetDelay` instead of `BatchInterval`. But 0.3.0 had `TargetDelay` too, and `BatchInterval` still delays batches.
`TurnBudget` is new, and would be the twentieth if a bound on a turn's work counted. [Three controls](flow-control.md#controls-that-were-deleted-on-trial-and-stay) were deleted on trial, and restored.

## Silence

| State | Classes |
| --- | --- |
| Kept (9) | `PeerLiveness`, `FollowerMonitor`, `TakeoverTrigger`, `TransitTracker`, `LinkChecker`, `RoundTripProbe`, `LeavingNodes`, `Download`, `RestartStatusTable` |
| New (3) | `MemberSlot.isWaitingWithHeartbeat`, for votes. `NodeCache.listDemands`, for the history's cache. `NodeResponses`, whose unanswered probes count as response time |
| Deleted | That of `NodeLog`, which now overruns a member by space. That of `DelegateAnnouncer`, which now asks `PeerLiveness` |

`PeerLiveness` counts once, as in the review, but has queries for a node that is unresponsive, overdue, down, silent, unanswered or suspected. `JoinClient`, `JarStore`, `HistoryClient`, `ChildMonitor`, `RecoveryTrigger` and
`BudgetExemption` also time a peer themselves, and were not in the review's list. `SubscriberClient` is outside the core.

## Majorities

| State | Definition |
| --- | --- |
| Kept (4) | In `LivenessTable`: the last probe that a majority answered, the responsive voters, and those that have run since a given time. `RestartStatusTable.hasSurvivingMajority` |
| New (1) | In `LivenessTable`: the voters that the network has not cut off, for the end of a partition |
| Deleted | Those of `LogSpaceMonitor` and `LaggardPolicy` |

The arithmetic did converge: `Quorums` defines a majority of a count, and the SPI's `Roster` that of the modules. The review had about 28 hand-written comparisons with a half. The search found 10 on members or nodes:
two each in `ModuleAudit` and `ApprovalWaiver`, and one each in `SwapPreparer`, `RestartStatusTable`, `ViewChanger`, `ArchivePolicy`, `ModuleFrames` and `RegressionJudge`.

## Retry loops

A loop counts if it repeats a request or an operation until that succeeds. Periodic probes and reports do not, and neither does a retry that only another event triggers. The search may have missed some.

| Helper | Loops | Classes; `*` marks a loop that is new |
| --- | --- | --- |
| `RepeatedCommand` | 11 | `RolePolicy`, `ModuleAudit`, `ModuleFaultPolicy` (3, one `*`), `ViewChanger` (2), `ViewPlanner`, `ModuleComparer*`, `ShutdownCoordinator*`, `Departures*` |
| `PullScheduler` | 3 | `LogRepair`, `BlockRepair`, `SnapshotTransfer*` |
| `Backoff`, which only computes the delay | 15 | `Backfill`, `GapFetcher`, `Archiver` (snapshots), `JarStore`, `Download`, `RecoveryTrigger`, `Election`, `LaneAnnouncer`, `DelegateAnnouncer` (terms), `LoadedModules`, `AcknowledgementCounter`, `OutboxModule`, `KeeperBackfill*`, `HistoryProxy*`, `CheckpointReplay*` |
| None | 25 | `SwapPreparer`, `RestartModule`, `Startup`, `RecordKeeper`, `ArchiveModule`, `Archiver` (opening), `HealthQueries`, `RemovalModule` (2), `JoinClient`, `StateTransfer`, `HistoryClient`, `SyncReporter`, `BlockStoreModule`, `DelegateAnnouncer` (the search, and zones `*`), `Departures` (the search), `ReplacementModule`, `ResendTimeout`, `ModuleFrames`, `ResumableSteps`, `GroupShutdown*`, `BarrierBatcher*`, `DivergenceDetector*` (2) |

Thirteen are new, and those of `VoteLogAdapter` and `LeaderProbe` are gone.

## Names

The second `SendQueue` and the second `StatusTable` are gone. Across all modules and examples, 20 file names of main sources occur more than once, against 21:

| Where | Names |
| --- | --- |
| In one module, `baton-scenario` | `Report` |
| In two modules that a member loads | `Counters`, `Layout`, `MemberReport` |
| Once or more in a tool or an example | `CheckpointFile`, `Command`, `Connection`, `Deployment`, `EventQueue`, `FaultInjector`, `Frame`, `Group`, `Links`, `MemberProcess`, `ProgressCheck`, `Replica`, `Run`, `SwapProgress`, `Timeline`, `Workload` |

"Recovery" no longer means a takeover (`TakeoverLog`), and the noun no longer names a restart (`ReplayPort`). The word still has these meanings:

| Meaning | Names |
| --- | --- |
| A round that a coordinator opens. Only this one is in the manual's glossary | `RecoveryTrigger`, `Command.Recover`, `recoveries_opened` |
| What a restart from disk restores | `recoveredIndex`, which is public API, and `DirectoryContents.recoverRecord` |
| The return to normal latency | `LeafTable.MIN_RECOVERY_NANOS`, and `max_recovery_s` in scenarios |

## Lines by topic

From `git log --no-merges -M --numstat 3f69f05b..17a9840e -- baton-core/src/main`. Each commit has one topic, by its subject. A file's lines in the 88 formatting commits go to the topic that last changed that file.
A line that was rewritten counts in both columns, each time.

| Topic | Commits | Added | Deleted | Net |
| --- | --- | --- | --- | --- |
| Layers and names | 5 | 1,820 | 1,504 | +316 |
| Losses and wrong answers | 14 | 2,048 | 1,343 | +705 |
| Slow hosts and overload | 91 | 9,409 | 5,656 | +3,753 |
| Latency, swaps and takeovers | 57 | 5,419 | 2,067 | +3,352 |
| Services of jars, the detector and module comparison | 15 | 3,757 | 1,164 | +2,593 |
| Rolling upgrades, drains and settings | 4 | 1,308 | 273 | +1,035 |
| Gateways, subscribers and zones | 19 | 3,809 | 742 | +3,067 |
| Large groups and dense machines | 7 | 151 | 96 | +55 |
| **Total** | 212 | 27,721 | 12,845 | +14,876 |

The net sum differs from the growth by the lines of conflict resolutions in merges. Comments, imports and blank lines count.

The features for modules, upgrades and gateways are 45% of the growth. The work on slow hosts and on latency was meant to replace mechanisms, and is 48%.
