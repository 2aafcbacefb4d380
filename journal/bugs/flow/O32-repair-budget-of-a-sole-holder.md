# The repair budget delayed a lagging node that the majority needed

**Found by** a model-run test of the cost of [H41](../shared-memory/H41-burst-with-full-directory.md), in the simulator. It was not run on real processes.

**How it showed.** Of 42 members in nine nodes, one host's 14 were partitioned for 1.8 s, and missed 40 messages of 1 MiB. Meanwhile 16 others crashed, which left one holder of those blocks.
The group ordered nothing for 13 s after the partition had ended, with free memory and links of 2 GB/s. Nothing was lost.

**Cause.** `RepairBudget` limits a node's answers to all but its neighbors: 4 MiB, plus a quarter of what it stores, plus 250 kB/s. A group without a majority stores nothing,
so the delay grows with the backlog. With the budget switched off, the same script recovered within a second. Release 0.2.0 has the same budget; the script was not run on it.

**Fix.** The budget keeps a large congested group from [asking one node for everything](../../decisions/backlog-control.md), and such a group also looks stalled. So a node that has ordered no block for 240 ms
exempts only one requester, which adds at most the load of one more neighbor. Another takes over once that one has had no answer for 240 ms, and a probe shows that its answers have left the queues.

The time from the crash to the next accepted message, of which the partition takes 1.4 s:

| Seed | 1 | 2 | 3 | 4 | 8 |
| --- | --- | --- | --- | --- | --- |
| Before, s | 11.4 | 1.5 | 10.8 | 11.8 | 11.9 |
| With the fix, s | 3.5 | 1.5 | 3.4 | 3.5 | 3.1 |
| Without any budget, s | 1.5 | 1.5 | 1.5 | 3.1 | 1.5 |

The four slow runs before the fix also broke `crash_removal_within_5_s`. In a trace of seed 1 with the fix, the last repair was 1.2 s after the partition.

**Rejected on paper.** Refilling the budget after each probe's answer. Every refusal sends the requester through its other sources, with a growing delay.

**Limit.** Lagging nodes that are not each other's neighbors catch up one after another. One with a slow link keeps the exemption meanwhile, and the others have the budget, as before.

**Tests.** `SoleHolderRepairTest` was an expected failure. `BudgetExemptionTest` covers the conditions. The overload tests keep their limits. None of them has 400 nodes.
