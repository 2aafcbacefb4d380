# Multicast overlays

## Problem

One link carries about 57 MB/s and one machine 150 MB/s, so every member must send about as much as it receives,
over several links. The stack rebuilds the module on each demotion and view change, and each changed link is a TLS
handshake, so similar rosters must give nearly the same overlay.

## Options

Counted from the routes of all members. "Upload" is the most bytes that one member sends per byte received, with
equal lanes. Links exclude those from senders to their writer.

| Overlay | Members | Most links | Hops | Upload | Links in all | New links after one demotion or departure |
| --- | --- | --- | --- | --- | --- | --- |
| `striped-tree` | 32 | 14 | 2 | 1.13 | | |
| `striped-tree` | 400 | 18 | 3 | 1.25 | 1,960 | 13 to 39, in 8 samples of each |
| `striped-tree`, 30% demoted | 400 | 22 | 3 | 1.75 | | |
| `striped-tree` | 1,000 | 18 | 4 | 1.25 | | |
| `grid` | 400 | 38 | 3 | 1.33 | 6,280 | 19 and 44, in one sample of each |
| `grid` | 1,000 | 62 | 3 | 1.21 | | |

Rejected on paper:

- **A heap over the eligible members.** One demotion shifts every later position, and so most links. Positions
  are fixed by rank instead, and only a displaced member searches for a relay with capacity.
- **Every relay serves its row and its column's children.** The upper relays would upload 15/8 of the traffic. A
  capacity of one above the mean moves their rows to the lower relays.
- **A rotating binomial schedule.** It has 9 hops at 400 members, and offsets modulo n change with every join.

The grid's width is rounded to a multiple of 4. Rounding up would have rebuilt it between 400 and 401 members.

## Under pauses

Simulator, 400 members, 500 messages/s, seed 1, one run each. Longest delivery gap of the median / worst running
member when 30% are paused for 1 s.

| Module | When they pause | When they resume | Blocks pulled during the pause |
| --- | --- | --- | --- |
| `direct` (no relays; the order module's share) | 14 / 21 ms | 12 / 15 ms | 0 |
| `striped-tree` | 86 / 161 ms | 124 / 151 ms | 15,727 |
| `grid` | 170 / 170 ms | 175 / 293 ms | 16,700 |

Neither overlay has redundant routes, because a second copy would double the traffic that is already the limit. A
paused relay is covered by the block store's pull, whose timeout dominates these gaps. The trees are the default
for their fewer links and shorter gaps. The gap at resumption was unexpected, and is not explained yet.

## Writers

A sender uses one writer, and one more per 2.6 MB/s, measured over 50 ms. Spreading every sender would give each
writer 400 links and reorder the runs of light senders. Even so, a writer has n/8 senders: 50 at 400 members and
125 at 1,000. More lanes would lower that, but each lane adds blocks, and each block costs every member a message.

## The grid on real machines

The first grid made coordinators and archive members relay like everyone else, and gave a demoted member's whole share to
one neighbor. On 40 two-core machines at 300,000 FIX messages/s, its median latency was about 125 ms, against 42 for the
trees. Busy and demoted members now pass their share to their whole row, and a grid has 8 writers. At 270,000/s the median
fell from 63 to 51 ms, in one run each. The price is a fourth hop past a busy member, and an upload of 1.30 instead of 1.19
over the same 160 blocks. With 12% of 400 members demoted, the highest upload is 1.55 instead of 2.85.

## Positions

A departure used to move the last voter to the vacant rank. That one node then replaced all of its links: 18 in the trees, 62 in the grid.

| Option | Assessment |
| --- | --- |
| Columns from hashed ids | Not built. Eight columns of 100 nodes have 12.5 ± 3.3 nodes, and the smallest sets the capacity |
| Hashing with bounded loads | Not built. A departure pushes several nodes into other columns, each with all its children |
| Vacancies in the replicated state (chosen) | A departure moves nobody, and the next joiner fills the vacancy. The columns stay equal. It costs one integer per node |

Nodes move only to keep eight of nine positions occupied, or below 65 nodes, where all links are open anyway. The groups of the log's relays and the
neighbors for repair use the same positions. The detectors' ring of hashed ids was stable already. The successor of a writer or of a relay of
slots needs many links at once, so it opens them in advance.

Stable positions were not enough. With 1,000 nodes, one removal gave a node 10 new links. Leaves without a natural parent searched for a relay from
their own position on, so their searches overlapped, and one departure shifted all of them, in every tree. Each search now starts at a hash.

| Removals of each of 997 nodes, by the most new tree links on any node | 0 to 3 | 4 to 6 | 7 |
| --- | --- | --- | --- |
| Search from the position | 892 | 72 | 33 |
| Search from a hash | 965 | 32 | 0 |

The grid had a similar case. A substitute in a writer's row needs a link to a whole column, so writers now skip a vacant column. Skipping all
of them raised the highest upload with 30% demoted from under 2.0 to 2.17, so they skip at most an eighth.

`LinkStabilityTest` counts the links of every channel that carry a frame after a removal, and were not open before it. With 1,000 members and three removals each, no member
had more than 3 under `striped-tree`, and none more than 2 under `grid` or `mesh`. It removes no coordinator, whose successor opens a link to each relay.

## Small groups

With whole columns, 20 relays upload 1.0, but 18 or 19 upload 1.17, so one [leaf](leaves.md) cost a simulated overload 810,000 to 630,000 messages/s.
Up to 64 nodes, the edges of all trees are therefore dealt equally to the relays, and a relay may serve several trees. Nineteen then upload 1.0, and 18 upload 1.125.
Up to eight nodes, every node is a writer and there is no relay.

On 40 machines with 10 members each, a burst reached only 300,000 to 550,000 messages/s. Over that run the relays had sent 1.3 to 1.4 times what they received,
because coordinators, archives and leaves were spared, and the writers had received up to 19% more than the others, as uncompressed runs.
Hosts of several members now relay unless they lead, and a sender compresses a run of 64 KiB or more, which its writer only renames. Neither change was timed by itself.

`mesh` has no relays. Its senders use their own lane up to an allowance, and spread the rest over all writers by the bytes that they have sent to each.
Choosing by the lanes' observed load was rejected on paper: in an overload that feedback is 100 ms old, and all senders would flee a lane together.

## Goodput beside a slow link, after the shorter slots

`ScaledOverloadTest` throttles one of six simulated hosts to a tenth of its link during a burst, and expects the lowest rate to reach 70% of the highest. Eight of its nine seeds now miss that, with 56 to 69%.
Seeds 1, 2 and 4 had 71, 72 and 68% before the work on latency, and have 66, 66 and 62%.

The lowest rate comes 3 to 5 s after the link has recovered. The links then carry about 12 MB/s more than the deliveries explain, which is that host's capacity. No member reads the history, and almost no block is repaired,
so we infer that the writers are draining their queues to it. The highest rate is reached while it takes almost nothing.

| Experiment | Result |
| --- | --- |
| No [own lane](codec-workers.md#the-own-lane) | The same in three of four seeds |
| A quarter of the repair budget | The same in four of four |
| A fixed target delay of 140 ms | Four of five seeds miss |
| A batch interval of at least 8 ms. The overload has 150 to 400 slots a second, against about 110 before | Four of nine miss, seed 1 still with 66% |

So the shorter interval explains a part. The rest needs a limit on what a writer sends to a node that is catching up, which was not built.
