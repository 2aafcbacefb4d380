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
