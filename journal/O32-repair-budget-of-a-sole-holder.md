# The repair budget delays a lagging node that the majority needs

**Found by** a model-run test of the cost of [H41](H41-burst-with-full-directory.md), in the simulator. It was not run on real processes.

**How it showed.** Of 42 members in nine nodes, one host's 14 were partitioned for 1.8 s, and missed 40 messages of 1 MiB. Meanwhile 16 others crashed, which left one holder of those blocks.
The group ordered nothing for 13 s after the partition had ended, with free memory and links of 2 GB/s. Nothing was lost.

**Cause.** `RepairBudget` limits a node's answers to all but its neighbors: 4 MiB, plus a quarter of what it stores, plus 250 kB/s. A group without a majority stores nothing,
so the delay grows with the backlog. With the budget switched off, the same script recovered within a second. Release 0.2.0 has the same budget; the script was not run on it.

**Still open.** No fix was tried. The budget keeps a large congested group from [asking one node for everything](backlog-control.md), and such a group also looks stalled, so an exemption needs the large overload runs.

**Test.** `SoleHolderRepairTest` is the expected failure.
