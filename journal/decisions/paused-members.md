# Stalls while one member is paused

## Problem

A pause or crash may stall the others for 100 ms, or 250 ms if it is the leader. Demotion alone takes
about 200 ms: a detector's timeout, a ping's, and a slot.

We paused each member in turn for 1 s in the simulator, at 1,500 messages/s, and took the highest
latency at any other member. Times are virtual, so they show the protocol and no CPU cost.

| Group | Role | Before, ms | After, ms |
| --- | --- | --- | --- |
| 32, `striped-tree`, `sequencer` | Relay | 26 to 30 | 26 to 30 |
| | Writer | 204 to 273 | 42 to 43 |
| | Leader | 192 | 132 |
| 32, `grid`, `rotating-sequencer` | Relay or writer | 28 to 258 | 38 to 86 |
| | Coordinator | 81 to 241 | 80 to 128 |
| 32 on 4 hosts, `host-shared`, `sequencer` | Any but a coordinator | 14 to 272 | 14 to 84 |
| | Leader | 208 | 108 |
| 64, `striped-tree`, `multi-paxos` | Writer | 152 to 351 | 48 to 49 |
| | Leader | 115 | 118 |

## Changes

The first two were measured together, and account for the rows without a coordinator.

- **A repeated run names its writer.** The first repetition went to the same paused writer. Only the
  oldest run blames one, because later runs may merely be held back behind it.
- **A writer announces blocks that are not ordered in time.** Everyone learns of a missing block from
  the slot that orders it, except the proposer. Behind a paused relay, it waited for the next status.
- **Standbys ping the holder of the turn when the log stalls**, without waiting for a detector.

The last did nothing at first: 234 ms for the leader. The ping timeout is six times the response time,
and that was measured to the member's *latest* frame at the next 20 ms tick. Under load every member
therefore seemed to need 20 ms, and the timeout was 120 ms instead of 43.
