# Limits and weakened checks

A model-run audit of the history listed the limits that entered the documents after a failing run, and the tests that lost strength.
This is the outcome of each. The judgments are model-labelled. Those on removals are in [their own file](../bugs/eviction/O1-removal-checks.md).

## Limits that followed a failing run

| Commit | Limit | Outcome |
| --- | --- | --- |
| 6ab482c | A disk needs a second of traffic or 4 MiB | The failure is [fixed](../bugs/archive/H42-slot-exceeds-small-disks.md). The sentence stays as advice on sizing |
| ea6998c | A restart waits for space | [Narrowed](../bugs/restart/H5-faulty-archives-block-restart.md). Open as H5 if half of the view cannot write |
| cc741bd | The lagging members of a host never catch up | [Fixed](../bugs/flow/O10-slow-members-of-one-host.md) |
| cc741bd, 9eca184 | One long slot evicts its consumer | [Fixed](../bugs/eviction/O3-evictions-of-running-members.md) |
| b8bbee6 | Only force continues without the last leaver's directory | [Impossible](../bugs/restart/L13-last-member.md) to fix safely |
| b8bbee6, 7b38ea9 | Two forced restarts that do not meet | Stays. Neither can know of the other. [Their files no longer mix](../bugs/restart/L6-history-identity.md) |
| 36dbd37 | An old copy restarts alone; two faulty archives | [Narrowed](../bugs/restart/L14-old-copy-restarts-alone.md) to what no member can tell apart |
| e65e1ca | A view of one has no second copy | [Fixed](../bugs/restart/L13-last-member.md) for a group that has shrunk |
| e65e1ca | Majorities refer to the committed view | [Impossible](../bugs/eviction/O10-crash-before-view-delivery.md) to fix |
| e65e1ca | An outage restarts the 5 s | [Narrowed](../bugs/eviction/O1-removal-checks.md) |
| 484f068, 62373c7 | A member key can run code; revocation spares jars | Fixed: [S2](../bugs/transport/S2-unsigned-jars-at-start.md), [S3](../bugs/transport/S3-certificate-usage-and-revocation.md) |
| b8886a7 | Certificates and requests depend on the clock | [Narrowed](../bugs/swap/O8-refused-jars-and-certificates.md). An expiry needs a clock |
| fcda0d4 | Waiting for capacity in a callback | [Fixed](../bugs/flow/H13-waiting-callbacks.md). Some waits for another thread are open as H13 |
| 3b6426a | The application must disable the JDK's name cache | [Fixed](../bugs/transport/O10-cached-lookups.md) |
| 9673812 | Some overload seeds fail | Open as O10. They miss speed targets |
| ad1cc13 | `archive read` starts after the last gap | [Fixed](../bugs/archive/W7-archive-read.md) |
| 771299c | Network faults roll a correct module back | [Fixed](../bugs/swap/O4-wrong-rollbacks.md) for cut links. The sentence stays: a network that delays only a module's frames looks like a faulty module |
| b6aec3d | Retry on `BUSY` | [Fixed](../bugs/socket/O10-busy-after-disconnect.md) |
| dfc218b, 0cb86fe, 0a36be7 | A view queues behind the backlog | Stays. Virtual synchrony demands it |
| 91d5626 and six others | Deleted exceptions to the 5 s | The case without a rerun had a late removal, which is [fixed](../bugs/eviction/O1-partial-partition.md) |

## Tests and checks before 0.3.0

| Commit or test | Outcome |
| --- | --- |
| e67446e, bad7ff8: seeds 9012 and 3501 | Restored |
| bad7ff8: seeds 14161 and 20598 | `FaultyDirectory` damages a sole voter. Their timing no longer reaches that, so `SoleVoterSeedTest` runs their settings through a shutdown. The restart may wait until the directory is put back |
| bad7ff8: the disabled case of `SlowHostTest` | It runs. Its latency target is an expected failure |
| 2ae036f: `MarketOpenTest` | It runs at a reduced size. Two speed targets are expected failures |
| 6ab482c: disks of 700 kB | Restored. It [found a bug](../bugs/archive/H42-slot-exceeds-small-disks.md) |
| 949008f: `JoinTest` | Kept. A joiner that is cut off should rejoin, not fail. `JarLibraryTest` demands "no member supplied" for a jar that nobody has. Seed 290 still runs |
| 6d914c0: `CatchUpTest` | The old test was wrong: freeing those blocks breaks `majority_required`, which its replacement checks |
| 80918fe: a partly deleted archive | Kept. A restart pools files, so an archive without a snapshot is valid. One with a snapshot must still be whole |
| d855b5f: `VIEW_MAJORITY` counts leavers | Kept. A leaver votes for its own removal |
| 8a27b34, a075431: regression seeds may vary their timing | Still weaker. Any change of timing moves a seed off its bug, and markers only approximate the situation |
| fead7a4: a planted bug shows as a read of overwritten memory | Kept. Such a read is the bug itself |
| Four planted bugs outside the suite | `ReplicaTest` checks stale votes directly, and `VoteTallyTest` repeated ones. The rewritten lane is in the suite. Delivering the records of a failed commit [breaks no invariant](takeover.md#planted-bugs) |
| 9c918fa: `RoutesTest` | The property is restored. A run of all 397 ranks showed that the old bound of 8 links is wrong for the 16 top relays, which need 10 or 11 |
| e0c7427: `RollingUpgradeTest` | Kept. The client has no earlier message to compare |
| b273632, 8133e6c | Restored before 0.2.0 |
| 96f91ea: `CongestionTest` | Restored to 2 s |
| 4b51c1d, 729d9b7: hops and upload in `RoutesTest` | Kept. They follow deliberate changes of the routes, and bound only speed |
| 1c8d1f3: the Python fault test | Kept. The test blocked its own SIGCONT |
| Twelve test classes that were deleted with their mechanisms | Three exist again under their names. By the names of their cases, `LivenessTest`, `FailoverTest`, `FlowControlTest`, `HandlerTimeBudgetTest` and `NodeDirectoryTest` cover the successors of the others. Their assertions were not compared |
| The checker exempts a forced restart and a crashed member's tail | Kept. The first may lose messages by definition, and the second is in no history |
| `real_time_order` skips what a sender never delivered; a joiner can count twice in a restart's majority | Both were real, and are fixed. At least 8 members now record the indexes of each sender's messages, so a crashed sender's are checked too. A restart counts directories, not incarnations. `RealTimeCheckTest` and `RestartCheckTest` each have two histories that passed before |
| `RandomSchedulesTest` was opt-in | One run on shared hosts is now the default |
| `assumeTrue` in three classes | Kept. They test for the platform, and for what `bin/verify` installs |

## Changes during the fixes of 0.3.0

| Test or check | Outcome |
| --- | --- |
| `PersistentFaultCheck`, `ModuleMistakeTest`, `DiagnosticsTest` | Restored |
| `DepartureTest` | Restored. It found that the member meant to leave last could be removed first |
| `LagPolicyTest` | Restored. Each case runs for a lagging node and for a lagging application |
| Four runs of `model/check --large` | Restored. Two had only lacked memory: they have 35 and 103 million states, and need 4 and 10 GB |
| Regression seeds 50710 and 78864 | The search for a timing uses the settings of 78864. Those of 50710 draw no join: 0 of 100 timings reached the markers, on 0.2.0 too |
| Regression seeds 151027 and ten others | They still run, but no longer search for a crash after an unannounced eviction, which none of 80 runs reached. A script in `SeedTest` reaches it every time |
| Regression seeds 6777, and 93, 4062 and 17028 | They still run, but missed their markers, and one search had not ended after 15 minutes. Seeds 29 and 42 were added. A model-run review found that both rows pass with their fix taken out. `LaggingEpochTest` fails without the first fix, and `RestartTest` without the second |
| `MutatedStack` | Counts a member's own check of the next index as a detection, because it fails before the checker can see the gap. With that check disabled, the review still detected 25 of 27 bugs, and two had no result in time |
| `MajorityCheck` | Has two new allowances, for [false alarms](../bugs/eviction/late-view-false-alarm.md). The second excused every view of one. It now needs an archive that may have several members, and a larger view since the last forced restart. `MembershipCheckTest` has two histories that it rejects |
| `LongRoundTripTest` | Restored from 300 to 400 ms; see [its entry](../bugs/eviction/O1-long-round-trips.md) |
| `KnownFailureTest`, a pause that ends in a view change | The original timing is restored beside the changed one. It passes if the dead member shared its host, and is otherwise an [expected failure](../bugs/eviction/O3-rejecting-firewall.md) |
| `SlowConsumerHostTest` | Its first version [filled 93% of a link](../bugs/flow/O10-slow-members-of-one-host.md), and is back as an expected failure. The one with a faster link runs six seeds, which all fail without the fix |
| `ScaledOverloadTest` | It demands 70% of three of nine seeds, and of all as an expected failure, beside its [original form](#original-forms). Release 0.2.0 passed by its seed, and reaches it with three of eight. [One cause is fixed](../bugs/flow/O30-leaf-overloads-one-writer.md) |

## Original forms

A later model-run audit put each relaxed assertion back, with its first limits, timing, workload and seed. The relaxed forms still run.

| Test or check | The original | Judgment |
| --- | --- | --- |
| `ScaledOverloadTest` | Seed 1 passes again, and so does the median of nine | Both run as passing tests. Four seeds miss 70%, with 58 to 66%, so a change of timing can fail either. It then becomes an expected failure, and keeps its bound |
| `ClientProgressTest.verySlowClientOfVersion2IsNotEvicted` | This expected failure passed once | Its 900 kB can fit into the daemon's queue, the socket and the test client's read buffer, so the daemon need not stall. It now sends twice as much, with the same timing and assertion |
| `LongRoundTripTest`, two crashes at 500 ms | Passes | It had taken 5.1 s, and should have stayed as an expected failure. The draft was never committed, so its other values are taken from the committed test |
| `KnownFailureTest`, a removal within 1 s | Already an expected failure, with the seed, group, sends and timing of ad1cc13 | No change. The bound of 2 s is an extra test, so that the expected failure hides no other violation |
| `StalledSendQueueTest`, one queue for 60 s | Expected failure; it passes with a large backlog | The change was right. The original demands that sends stay without a result, which was the bug, and its purpose, bounded memory, still holds |
| `StalledSendQueueTest`, no refusal of an awaited send | Expected failure | A shared method had begun to accept refusals in every test. Now only the two callers that reach the limit do |
| `StalledSendQueueTest`, a wait that throws after 10 s | Runs with a large backlog only | Not restored: without one, the send now gets its result, which another test demands |
| `MajorityCheck`, refusals in a view of one | Expected failure, in `SoleVoterTest` | The allowance follows a narrowed promise, not a false alarm. It is open as L13 |
| `MajorityCheck`, a late view | Expected failure, in `MembershipCheckTest` | The allowance is needed, because a correct run has the same history. It also hides a minority that removes long-dead members |

Both seeds of those allowances now run in `SoleVoterTest`, with the current checker.

## Narrowed promises

The same audit compared the manual with that of ad1cc13.

| Promise | Judgment |
| --- | --- |
| Every request gets a result while a majority is connected | No system can, without working disks or consuming applications. The guarantees now say so. The other waits are known issues |
| One old copy loses nothing, and forms no second group | Restated, with L13 and L14. Recognizing an old copy of an only archive is impossible. The copy of a later view of one is [a choice](../bugs/restart/L13-last-member.md) |
| The last leaver continues and restarts alone | Restated, with L13 and two new expected failures |
| A killed member is removed at once; 5 s at round trips below 750 ms | Restated, with O3 and O1 |
| A multicast module that depends on repair is rolled back | Restated, with O4 and a new expected failure |
| Ordered messages are delivered before an eviction | Restated, with O22. Impossible only for those that the member never received |
| Jars of up to 64 MiB; any EC key | Restated, with H12 and H22 and a new expected failure each |
| What a restart needs, which now includes the jars | No system can run a module that no directory has. The restart rolls it back |
| `archive read` selects any earlier generation | It selects 31. Older files can be read from a copy, so no issue is listed |

## Checks that could miss a bug, at the start of 0.4.0

| Check | Outcome |
| --- | --- |
| Every expected failure accepted any `AssertionError` | `@KnownIssue` demands a pattern for the whole message, so one more violation in a list fails the build. Seventeen tests failed with the same text, "condition within", which a failed set-up prints too. Their waits now have descriptions. Wrapping only the failing assertion would also run the checks behind it, but most of these tests share that assertion with a passing control |
| `MajorityCheck`, a late view | [Strict again](../bugs/eviction/late-view-false-alarm.md) |
| Regression rows "29 6777" and "42 93 4062 17028" | They claimed a bug that they no longer reached, and are now plain sample seeds. The scripts in `LaggingEpochTest` and `RestartTest` guard those fixes |
| 174a3ded: `JoinTest`, a joiner that is cut off for 7 s | The expectation was reversed, because a node without voters may now be silent for 10 s. The old assertions run in a case of 12 s, and the 7 s case demands that the joiner enters. As strict |
| 0003f4f8: `MembershipRegressionTest`, the leavers' log | The successor is cut off 200 ms later, and until then receives only probes, because a leave now waits for its answer. The assertions are unchanged |
| 712256f7: `SwapTest`, a blocking module on one node | It expects two members with an abandoned thread instead of one, because a single node rolls back after the faults of two. The count is still exact |
| `MutatedStack` ignores `no_false_eviction` and `resource_leak` | Stricter, not weaker: neither counts as the detection of a planted bug |
