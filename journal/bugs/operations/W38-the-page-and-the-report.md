# W38: what the page and `report.html` said wrongly

**Found by** a model that used 0.4.0 in a browser.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| No event for the loss of the majority, and no word on sends | Only the log had it | Two events, and the verdict names the refused sends | `DurabilityTest.noArchiveIsSyncedOrSafeToStopWithoutAMajority` |
| A follower's page had no swappable modules. A delegate's labels were 5 px high | A follower runs none. The graph was scaled to the page's width | It shows the group's modules without bindings, and says where they run. The graph keeps its size, and scrolls | `page.test.js` |
| A drained host was "demoted as slow or unresponsive" | A drain is a demotion | The event, the page and the table look at the drained hosts. The role's constant stays, so that 0.4.0 decodes it | `GroupSettingsTest`, `StatusTablesTest`, `page.test.js` |
| A rollback or a provider's swap read "Swapped to" the main module. A rejected rollback read "Last swap: ," | The diagnostics lacked the mode, and what had changed | They have both | `DiagnosticsTest` in `baton-core`, `page.test.js` |
| The stage that was named for a paused host changed each second | It was the largest excess over the median host, which the paused host delays too | It is that host's longest stage | `LatencyAnalysisTest` |
| An evicted member's page had no event | The process rejoins as a new member, with a new event log | The page lists the removals of earlier members at its address. The verdict stays that of `baton status` | `page.test.js` |
| Stages of 10,000 ms in a run with a p99 of 33 s, and a title "without swaps" without a control run | The histogram's last bound. A fixed title | "over 10000". The title depends on the control run | `TimeBudgetTest`, `ScenarioCheckerTest` |

The cases of `page.test.js` run in Chromium, on a live member's state with the relevant part edited.

**Left.** The page's latency chart and `baton latency` have the same bound of 10 s, without a mark. Five seconds after a completed rollback, the page calls it the last swap, because a `SwapRecord` has no mode.
