# The data path: one lane per voter, ordered by cuts

## Problem

Every member receives every byte, so a leader cannot relay payloads, and per-message protocol work
has a budget of about 3 µs. Payloads must travel on several trees, and the order must be agreed on
something small. Swaps and failovers must not disturb that flow.

## Decision

Senders hand runs to a writer. The writer packs them into blocks, numbered in its lane. A slot
orders a *cut*: the last block of some lanes. A deterministic filter turns blocks back into each
sender's messages.

### Lanes belong to members, not to multicast instances

The starting design gave each multicast instance its own lanes, opened and closed by ordered
commands. Failover and a multicast swap then each need a protocol for the final position of a lane.

Instead, every voter has one lane for life, and a cut lists only the lanes that advanced. A
multicast module chooses *which* members write and which path a block takes. Block 100 can go down
a tree and block 101 across a grid, and no receiver cares. A dead writer's lane simply stops; its
senders repeat their runs to another writer. There is no open or close command at all.

### Modules route, and the store owns the bytes

A module sees block ids, never bytes. It cannot corrupt or leak a buffer, reference counting stays
inside two classes, and repair is written once. The price: an erasure-coded multicast cannot be
written against this SPI.

### Commands ride in slots

We considered sending commands as messages through the lanes, which would reuse the exactly-once
filter. Rejected: the report that the multicast module is broken would depend on that module, and
400 swap approvals in 400 lanes would be 160,000 block deliveries. Commands go straight to the
proposer. They are idempotent, and each sender repeats its command until it sees the effect.

### Off-heap blocks

A block lives from its arrival until every member has executed it, about 200 ms at best and seconds
when a member pauses. At 235 MB/s that is 50 MB or more surviving each young collection. We did not
measure heap blocks; that arithmetic decided it.

## Pacing

| Mechanism | Rule | Why |
| --- | --- | --- |
| Batches | A sender or writer waits a quarter of its recent latency between batches | No delay when idle, and larger batches exactly when the group is slow |
| Send window | A floor, plus what was accepted in the last 400 ms; at first 200 ms | The unordered backlog is about that long at any capacity. [Applications' backlogs](backlog-control.md) need more |
| Repair | Only a lane that has stopped is pulled, after a timeout that grows when a pull proves needless | Pulling a lane that is merely late doubles the load that made it late |
| Resend | The timeout runs only while slots are executed | After a leader failover nothing is lost, so nobody should resend |

## What went wrong

- The batch interval first had a cap of 80 µs per member. With 8 members a core it held the machine
  at saturation; see [dense machines](dense-machines.md).
- A member terminated when it retained twice the retention limit. A dead member blocks collection
  on *everyone* until it is evicted, so with a 4 MiB limit the simulator lost three healthy members
  at once. Senders are now throttled at the limit instead.
- A trial's probe runs had sequence numbers from 1. A module with a static queue could pass one to
  its live instance, and it was delivered as a message. Probes now have sequence 0, which the filter
  always drops.

Later additions: [compression](compression.md), [shared memory](shared-memory.md) and
[routing around paused members](paused-members.md).
