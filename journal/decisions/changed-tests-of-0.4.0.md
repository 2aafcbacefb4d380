# The tests that changed in 0.4.0

A test that fails may be replaced only by one as strict. A model that wrote none of the changes read the whole difference from 0.3.0 in the tests, the checker and the
simulator's checks. All verdicts are model-labelled. **As strict** keeps the promise, **justified** follows a deliberate change of the product, and **weakened** lost strength without need.
A verdict rests on reading, unless it names a run.

## Tests and checks

| Test or check | Change | Verdict |
| --- | --- | --- |
| All expected failures | `@KnownIssue` matches the exact failure | Stricter. Each id has a row in the known issues, and each row a test |
| Harnesses, format versions, signatures | The founding step, new numbers and names | As strict |
| `MajorityCheck`, views | Knows when a removal was committed | Stricter: an expected failure of O10 passes |
| `MajorityCheck`, `PersistentFaultCheck`, `ProgressCheck` | A lone founder may refuse sends | Justified. `ProgressCheck` demands the refusal, and then progress with a joiner |
| `ProgressCheck` | A group whose members all ended as `SHUT_DOWN` has ended | **Weakened:** a shutdown that nobody requested passed. It now needs a request |
| `ArchiveRun`, `SoleVoterSeedTest` | Forces a restart after 40 s without a group | Justified for an unsealed view of one, or one host. **Weakened:** the checker excuses every loss in a force, and only the announced index was compared. The recovered one now is too (run: 90 seeds with 6 forces). The product's own `needsForcedRestart` still selects the views |
| `PlantedBug` | Paths; the lines of the new code | **Broken:** three mutations matched no source line, or two, and a fourth no longer had an effect. They now break the new rules (run). `BLOCKS_FREED_BEFORE_DELIVERY` needs a script, and shows only as a failed member |
| `LaggingNodeTest.minorityMayCrash*` | For a while it allowed a laggard that never got a view | As strict: the system was fixed, and the test is that of 0.3.0 again |
| `LaggingNodeTest`, three others | Forbid the evictions that they demanded | Stricter. Two mark the laggard as slow, which excuses only late views, as the guarantees do |
| `CatchUpTest.laggingNodeCompletes*` | The old assertions need 32 times the retention. With the old one, the laggard is evicted | Justified, but a promise is gone: 0.3.0 kept that laggard. **Weakened:** any eviction passed. The laggard must now be told, and the others must stay (run) |
| `FinalDeliveryTest.memberThatIsEvicted*` | A log of 32 MiB, not 8 | **Weakened:** it hid that O22 now affects memory-only groups. The old case is back as an expected failure (run) |
| `RetainedMemoryTest.laggingNodeSkips*` | No eviction, and all heaps are small | Justified, but **weakened:** the case with one small heap was gone. It is back, and passes (run) |
| `RetainedMemoryTest` (3), `NodeMemoryLimitTest`, `FullSharedMemoryTest`, `LagPolicyTest` | An overrun and a catch-up replace a shortage or an eviction | Justified. They still forbid shortages. Nothing checks that keepers have the leader's `retentionBytes`, which the manual demands |
| `NodeMemoryTest` (3 deleted), `SharedMemoryDeadlockTest`, `FullNodeDurabilityTest`, `SmallLogJoinerTest`, other users of `setFull` | A small log replaces a full directory | Justified: those mechanisms are gone, and the failures of H4, H41 and H78 pass. The last two lost preconditions, so they no longer prove that they fill the log |
| Overload runs | `historyBytes` of 256 MiB, not 0 | Justified: a lagging node now reads the history. With 0 it is evicted, which 0.3.0 did not do |
| `DelegateTest`, pauses | 900 ms and 300 to 480 ms, not 200 | Justified by the backoff. Still exactly 50 and 12 takeovers, and a new test bounds the backoff |
| `DelegateTest.successorServes*` | Demands the delivery, not 20 repaired blocks | As strict |
| `DepartureTest.leaverThatCannot*`, `DurabilityTest.hungSecondMember*`, `MemberLifecycleTest`, `SlowConsumerHostTest` | Another trigger, the same assertions | As strict |
| `StalledJoinerTest.secondMember*` | No longer fetches history | Justified: a view of one has no messages |
| `LeafTableTest` (5 deleted), `DelayedLinkLeafTest`, `LeafTest`, `CreditControllerTest` | Response times replace the sole accuser and the estimator | Justified. `LeafTest` now forbids a demotion for only 60 ms, which says little, and `DelayedLinkLeafTest` allows a second more for one |
| `SoleVoterTest`, `LegacyHistoryTest`, `LastLeaverTest`, `ForcedRestartTest`, `SoleArchiveTest`, `ArchiveTest` and others with `archiveMembers` of 1 | A view of one accepts nothing, and restarts only sealed or by force | Justified. Three expected failures of L13 demanded what is now forbidden, and three others of L13 and L14 pass |
| `FaultyMemberRestartTest` (2), `ForcedRestartTest.diskThatHangs*` | A hung disk is no answer | Justified: they demanded L29 |
| `RestartJarTest`, `ForcedRestartLoadTest`, `RestartModuleFaultTest`, `JarExportTest` (deleted), `DirectoryProgressTest` | A restart needs no jar | Justified. A swap must still survive |
| `ExpiredDepartureTest`, `MemberRecordTest` (deleted), `ReleaseDataDirectoryTest`, `ArchivedMessagesTest`, `ArchiveCommandsTest`, `HistoryRetentionTest` | Confirmed messages; ages by the monotonic clock | As strict |
| `ClusterSettings` | A group on one host uses `localhost` | Justified. `SingleHostViewTest` has the other case |
| Socket and Python tests of protocols 1 and 2 | Deleted | Justified only because those clients are now refused. H47 was removed, not fixed |
| `RandomRun`, small logs | At least 2 MiB, not 256 KiB, after failing seeds | Doubtful. Two causes were fixed, but three seeds still ended a member at the old size. A real log has at least 64 MiB, but that it takes 30 of the largest states is an estimate, and nothing enforces it |
| `LogOverrunTest` (1 deleted), `StreamGapTest`, `FaultAccountingTest` | The first passed without the rule that it tested. Smaller logs; a second case | As strict |
| `model/promotion.pml`, `leave.pml` | Replaced by `skip.pml` | Justified for promotions. Nothing models a leaver's source any more; `LaggingNodeTest` keeps its scripts |

## Changes with the short path

These are the changes since f1a4f9b7. [The code's review](review-of-the-short-path.md) is separate.

| Test or check | Change | Verdict |
| --- | --- | --- |
| `CatchUpTest`, logs | 12 MiB, not 256 | Justified. With the old size, three cases fail only their precondition, with gaps of about 1,200 messages instead of 2,000 (run) |
| `CatchUpTest.slowApplication*` | Another laggard, after the last archive had retained 76% against a limit of 75% | **Weakened.** That member's peak had risen from 68%. The case is back with its limit, and passes at 73% (run). An archiving delegate is a new case, with the manual's limit |
| `FullLogTest`, new | Messages of 3 KB, not 20, and a shorter stall, while it failed | **Weakened.** With 20 KB and two minutes, a delegate fails in four of four seeds (run). That is an expected failure of H81 now. The other one matched any timeout, and now matches the failed delegate |
| `SeedTest.smallLog*` | No longer expected failures, and H81's row kept only hung disks | **Weakened.** Seed 68 also passes without the fix for held runs, and 6 of the first 300 seeds still fail, against 11 without that fix (run). The row is back, seeds 36 and 282 are expected failures, and seed 43 guards the fix |
| `SeedTest.membersWithAGap*` (H80) | A script in `LostGapTest` replaces the seed | **Weakened:** the script ignored the checker and the reason of the evictions. It checks both now, and the seed stays as an ordinary test. The memory-only form has no test |
| `LongRoundTripTest.*IfTheLeaderCrashesMeanwhile` | One change raised its round trip to 500 ms, and another removed its annotation | **Broken:** together they failed (run). It has its 300 ms again, and 500 ms is an expected failure. At 300 ms it passes narrowly |
| `LongRoundTripTest` (4), `LivenessTest`, `RestartModuleFaultTest` | Expected failures of O1 and O38 pass with their workloads. The last two have a new, harder one | Stricter. Each is one seed, so O1's row keeps its limits, and no test shows those for a plain long round trip. O38 showed in 1 of 21 placements (run), so its test now tries all 39 of four to nine hosts |
| `LaggingNodeTest.minorityMayCrash*` | The joiners' blocks to the laggard are dropped, not delayed | **It hid a bug.** I first accepted it, because the old script's removals came about 16 s late, like the delay. Then the new script failed in the same way without an archive (run). The laggard skips at once, but executes the next 13 slots only 0.4 s after the crashed sender's last queued block. We suspect that those stale blocks postpone its repair. That case is an expected failure of H80 now, and the other two keep the changed script |
| `SkipTest.snapshotWithOpenBlocks*` | 20 ms between two sends | As strict: it restores the two lanes that the script needs |
| `TakeoverScripts.deposeAfterPromise` | Also drops the former leader's votes | As strict: its planted bug shows again |
| `PlantedBug` | New fragments, one new bug, and no state hash | As strict. A bug for the confirmation of blocks was added and withdrawn, which left that rule without a test. `DelegateTest` has one now (run) |
| `RemovalCheck` | Excuses a backlog that has lasted since a throttle | Justified: the guarantees excuse every backlog. The view must still follow the last message within 1 s, and a member that has caught up has no excuse |
| `CreditControllerTest.targetDelayFollowsTheMedianSender` | Deleted with its estimator | Justified, but O42 has no test, and its cause, Little's law, is back. In one run of its script, the quiet senders' median was 10.9 ms without the large sender and 11.5 with it. The script then failed on 62 refusals, which we attribute to the lone founder: the measured periods lack only 28 sends |
| `CreditControllerTest.filledWindowFollowsAShorterCycle`, new | Its precondition was widened twice | Justified: it still demands a target delay above the cycle, and then the minimum |
| `ArchiveTest.archiveWithoutHistory*` | Waits for the durable mark before the crash | Justified. The mark never preceded the acceptance, and now follows it by up to 40 ms |
| `FaultyModule` (2 deleted), `TurnPassingOrder`, `ModuleContainmentTest`, `ReleaseDataDirectoryTest`, `ReleaseFilesTest`, the example's users | SPI 1 is gone | Justified. A promise is gone too: such a stored group restarts on another module. One jar of SPI 2 passes `module verify` only with an option |
| `RunForwarderTest`, `NodeMemoryTest`, `SlotLogTest`, `JarLibraryTest`, the writer selectors' tests, `ConsensusOrderTest`, `ArchivePowerLossTest`, `NodeStressTest`, `RollingUpgradeTest`, `DocumentationTest` | New interfaces, and further cases | As strict, or stricter |
| O3's row for a host that keeps stopping | Removed | Its new test is a simulation. The fault was seen on real processes, where the fix was not run |
| `ScaledOverloadTest.burstBesideASlowHostKeepsItsGoodput*` (3) | Expected failures of the new O46 | Justified as a record: limits and seeds are the same, and another test still checks the invariants. But it is a regression, not a fix. Two of them now accept any number of seeds below 70%, so a further fall would not show |
| `MarketOpenTest.burstMeetsItsSpeedTargets` | No longer an expected failure | Stricter |

`DepartureTest`, `SlowRoleTest` and the existing scenario files are unchanged.

## What no test showed

[Skipping ahead](skipping-ahead.md#limits) admitted that two successive minorities can leave only members with gaps, but the guarantees still promised delivery after any minority.
`LostGapTest` showed it as L30. Two of six applications lag by 22 s, and the other four members crash in turn. The two kept a majority, stopped at index 2,345 of 5,492, and were not told.
With an archive they stop too, and deliver everything once the crashed members return. At 4 MB/s instead of 6, with other laggards, the memory-only case passed: every delegate keeps 64 MiB.
A new keeper now copies the history, and that script passes unchanged. L30 remains for crashes that precede the copy.

## The reproduction scripts

[Their edits](founding-authorization.md#the-reproduction-scripts) were compared line by line with the originals. None makes a check that cannot fail.

| Edit | Verdict |
| --- | --- |
| The founding step | Right. It authorizes once for each directory, so a repeated founder gets the supervisor's command |
| `foundTemporaryGroup` in the Java gateways | It founds as 0.3.0 did, so it hides nothing. These scripts do not test the authorization |
| `discard_refused`, the volatile directories, O42's cleared refusals | They change no check. Refused payloads must still be absent from the ledgers |
| L26, L27, W18 | They pass only with the named refusal and later progress, and otherwise reach their old checks. On 0.3.0, all four edited cases still show their bug (run) |
| L14, L7, W3, W6 | Only the setup changed. W3 also proves its trigger now, but covers only a memory-only group |
| `known_20` (L13) | Weak. Every waiting restart names the force, so any wait passes, in the control too, and the script does not force. `SoleVoterTest.unsealedViewRestartsOnlyByForce` checks that a force loses nothing |
| H6's interrupt status, and two scripts of the API | Their lone founder refused its sends, so they could not hold. They now set `archiveMembers` to 1, with the same checks |

## The goodput beside a slow link

Three passing tests of `ScaledOverloadTest` became expected failures (O46), with their bounds, seeds and workload unchanged. That is a regression of the short path, which was
[not fixed](multicast-overlays.md). `MarketOpenTest.burstMeetsItsSpeedTargets` now passes, and lost its annotation. Neither change had an independent check.

## Expected failures that depend on one seed

| Test | Change | Reason |
| --- | --- | --- |
| `ScaledOverloadTest`, the single and the median seed | One expected failure of O46, which demands the goodput of all nine seeds | Each flipped with unrelated changes |
| `ScaledOverloadTest`, a third of the seeds | An expected failure of O46 | Seven of nine miss the goodput at d551b942, and six at 4675084c. Of 18 seeds, only seed 6 differs between the two |
| `SeedTest.smallLogsStallNoSender` | An expected failure of [H81](../bugs/shared-memory/H81-full-log.md) | New timing leads its seed into the open case. Two attempts at a fix failed |
| `LongRoundTripTest`, a crashed leader at 600 ms | Thirty moments of the crash instead of one | Three of twelve moments are late |
| The simulator's leak check | Waits up to a minute, instead of 50 ms | A starved process runs its last codec tasks seconds after its end |

## Changes since ac7ade67

A model that wrote none of them read every modified or deleted test and scenario up to f371e6f9, and the changes of the simulator and the scenario runner. It also made [the last check of the promises](independent-check-of-0.4.0.md).

| Test or check | Change | Verdict |
| --- | --- | --- |
| `ScaledOverloadTest` | The last passing test of the goodput beside a slow link became an expected failure | **Weakened:** all three matched any percentage, so a fall to 5% would have passed. Since 11a178f6, only 50 to 69% match, as in O46's row |
| `SlowHostTest.overloadSeed120Passes` | Its expected failure also matched `delivery_gap` | **Weakened** without need: the seed has no such gap at 9ea993cc (run). Reverted in 11a178f6 |
| `SeedTest.smallLogsStallNoSender` | A passing seed became an expected failure of H81 | Justified as a record, with the same seed and an exact failure, but a regression of that seed. Four other seeds of small logs still must pass |
| `LongRoundTripTest`, a crashed leader at 600 ms | One passing moment became an expected failure over thirty | Justified: the manual promises the deadline only up to 400 ms, where five cases still demand it. But it stops at the first late seed, and also matches a leader that is never removed |
| `ModuleProcessTest` | Forces the restart of a view of one, and waits for the durable mark | Justified: it forces only if every member names that cause, and every accepted message must still be in the archives. A new case reaches that state on purpose |
| The simulator's leak check | Waits up to a minute | As strict: a leak remains after any wait. It no longer shows a late release |
| The simulator's control reads | At most 256 KiB of one connection in a turn, in runs with costs | Justified: `ReadBufferSelector` has that limit. The simulator then ends the turn's reads of all control connections, which is harsher than the transport |
| `HandlerWatchdog` | Charges CPU time, and no longer counts a wait for a lock as a sleep | As strict in its verdict. A handler that waits for a lock is abandoned after 5 s instead of 100 ms |
| Timeouts of the command's, the distribution's and the monitor's tests, `EmbeddingTest`, `PythonClientTest`, the scenario runner's join | 10 s to 7 minutes became 1 to 20 minutes | As strict: they only end a hang, and none is a promised time. `PythonClientTest` runs the same files, one at a time |
| `FrameWriterTest` | 30 s instead of 300 ms | As strict: the client reads no further, so a writer that shows no progress blocks for ever |
| `ReleaseFilesTest`, `SimulatorCommandsTest` | The tag `search` | As strict: `bin/verify` runs them in a job of their own |
| `PlantedBugTest` | Searches in parallel | As strict: the same seeds, the first detection, and the control without the bug |
| `PollingBudgetTest` | Deleted | Justified: the polling is gone |
| `UpgradeDriver` | Stops a member's sends 100 ms before it leaves | Justified by the manual's steps. The scenario no longer has sends that race with a leave |
| `machines_1000.json` | Four members on a host, the leader's whole host is killed, and the multicast swap is to `grid` | The same limits, and a larger fault. But it has 250 nodes instead of 1,000, and no longer swaps to the next module in turn |
| `ModuleComparisonTest`, `WarmUpTest`, `SlotCostTest`, `NodeMemoryTest`, `DocumentationTest`, the recording of epochs, `schema.txt`, two renamed issues | More seeds, cases and messages; new signatures | As strict, or stricter |

The [reproduction scripts](founding-authorization.md#the-reproduction-scripts) were compared with the originals again, with their later edits. The table there lists every edit, and none makes a check that cannot fail.

| Edit | Verdict |
| --- | --- |
| `fault_runner` | Only its two calls of `found` changed. Its faults and its checker are the originals. It founds without an authorization, so it does not test that step |
| `known_20` (L13) | The control now forces, and compares the recovered index. The case itself still passes after any wait that names the force, so it shows that a force is needed, not that the restart works |
| L2 | The same verdict, with the script's other trigger. The trigger by timing no longer runs |
| W5 | Starts the fourth member only if the log names it as the one missing archive. The comparison of the indexes is the same, but in that branch the joiner's disk takes part |
| L8, H7, H11, H6, H13, O7 | Only the setup changed |
