# Delivering only what is durable

## Problem

Acceptance waited for the archives, but delivery did not. With the archives paused and four of seven members
killed, about 2,000 delivered messages vanished, and their indexes were reused. Making delivery wait is one
queue. The difficulty is that every fault of the archives then stops the whole group, and a view, which
follows the messages before it, must still arrive within 5 s.

## What the archives store

| Option | Cost on the latency path | Consequence |
| --- | --- | --- |
| Proposed slots, synced during the vote, as in Raft | The longer of vote and sync. The order roofline measured 3 to 7 ms less than the next row, at a median of 26 | Files need ballots, superseding records and a rule for adopted entries. A restart must execute raw commands, so every later release must execute them identically |
| Executed slots, with reports sent to the leader | A sync, and two hops | The durable point needs its own route to every member, and its own recovery after a leader change |
| Executed slots, with reports ordered in the log (chosen) | A sync, and one more slot | All archives of a generation are ranges of one sequence. Every member computes the same durable point at the same slot |

Only the last was built. The first remains the way to the roofline's latency.

Exempting reports from the log's pacing would gain little, because under load they share the slots of messages. With 16 simulated
members, 7 archives and 5,000 messages/s, `window=16` and `interval_us=0` lowered the mean time to acceptance from 23.2 to 22.5 ms,
and raised the slot rate from 616/s to 8,763/s.

## Replacing archives without a snapshot

A new archive used to count after its first snapshot. With 1 GB of state that takes seconds, in which no view could
be delivered. It now starts at the durable position, and writes the slots that the gate holds. By induction, a
majority that reports slot p holds everything between the durable slot and p. The price is paid at a restart,
which must [pool directories](restart-from-disk.md).

Voters and archive members used to change in separate records, so that an eviction never waited for a snapshot.
One record now changes both, which saves a round of syncs and removes the window in which a view of two had one archive.

An archive is *stalled* after ten checkpoints without progress. Counting real time would blame all archives for
each stall of the log, which cannot order their reports. On a shared slow disk every replacement would stall too, and
would add a snapshot to the load. A running archive is therefore not replaced for a stall while an earlier
replacement lacks its snapshot.

## Snapshots

| Failure | Cause | Change |
| --- | --- | --- |
| Acceptance stopped for 4 s at each snapshot | All archives reached the interval at one index. Three late applications count as overload | A turn, claimed through the ordered reports |
| A full disk never recovered | Only a snapshot frees segments, and none fitted | Segments leave room for the last snapshot plus all later entries |
| The same, after that change | The snapshot was scheduled at the last *executed* slot, which a full archive never makes durable | It is taken at the durable position |

The third row was found by reasoning, before it ran. A reserve file was the alternative to the second: it also protects against
other programs, but has to be written, and a new archive does not know the size.

## Mistakes

- The check that a first view waits for the inherited majorities included the prepared view itself. No group could be founded.
- A new archive first started after the last released slot. Empty slots are not stored, so a restart could not
  tell "A ends at 100, B starts after 120" from a gap. It starts after the last stored slot.
- Deleting a directory's older archive at the new one's snapshot was not enough. A report of the older one may still be
  on its way into the log, so the new one must first reach that position.
- The snapshot turn ended when the application had consumed the slot at which `takeSnapshot` returned. Its backlog then
  overlapped the next member's turn, and three of five applications were late at once.
- A leaver executes nothing after its removal, so it never sees the reports for its last slots. The removal notice now
  carries the durable point, with its generation: a notice from a later generation says nothing about this one's tail.

Of the 20 cases of `DurabilityTest`, 17 failed before the change.

The second option replaced the ordered reports later: see [one round](one-round.md).
