# Weakened checks

The state of the tests and checks that are known to have lost strength. The reviews are model-labelled. The list is incomplete:
the excuses in `HistoryCheck` and `RemovalCheck`, and the other changes before 0.3.0, have not been examined.

| Test or check | State |
| --- | --- |
| Seeds 9012 and 3501 | Restored as regression tests |
| The disabled case of `SlowHostTest`, overload seed 120, `SlowConsumerHostTest` with 9 s | They run as expected failures |
| `MarketOpenTest` | Still off by default. Its four cases had not finished after 14 minutes on shared cores. One missed its quiet p99, with 290 ms |
| Seeds 14161 and 20598 | `FaultyDirectory` damages a sole voter again. Their timing no longer reaches that, so `SoleVoterSeedTest` runs their settings through a shutdown. The restart may wait until the directory is put back |
| `PersistentFaultCheck` | Excuses a view of one that refuses sends, also that of a founder. Still weaker |
| Four runs of `model/check --large` | Narrowed with `ALL_SNAPSHOTS`; two did not complete without it |
| `ModuleMistakeTest` | An echo between peers need not abort a dry run. Still weaker than its first version |
| `DepartureTest`, `LagPolicyTest` | Leaves no longer overlap a removal in one case; the policy test covers only a node's retention |
| Regression seeds 50710 and 78864 | The search for a timing now uses the settings of 78864. Those of 50710 draw no join: 0 of 100 timings reached the markers, on 0.2.0 too |
| Regression seeds 151027 and ten others | They still run, but no longer search for a crash after an unannounced eviction. None of 80 runs reached it, and each change of timing repeats that search. A script in `SeedTest` reaches it every time |
| Regression seeds 6777, and 93, 4062 and 17028 | They still run. With the new timing they miss their markers, and one search had not ended after 15 minutes. Seeds 29 and 42 reach them, and were added. Not checked independently |
| `MutatedStack` | Counts a member's own check of the next index as a detection, because it fails before the checker can see the gap. Not checked independently |
