# L13: the last member to leave had the only copy

**Found by** a model-run test of the restart on real processes, and by the seeds 14161 and 20598 of `simulate --archive`.

An orderly shutdown ends in a view of one member, which kept accepting messages. With its segment truncated, or its
directory restored from a copy of that time, an unforced restart lost 67 and 69 delivered messages, and reused their
indexes. With its directory emptied, the restart waited for good.

## Cause

A restart tolerates one faulty directory only through the others. A view of one has no others, and a segment that was
cut off looks like one that ended there.

## Fix

| Part | Covers | Cost |
| --- | --- | --- |
| A group that has had two archives refuses sends from the preparation of a view of one until a second voter is in the view. Its restart needs a second member too, unless it is forced | An old copy of that view. A forced restart without the directory loses nothing | A group of two takes no sends while one member is away |
| The view of one is committed only once the last member's queued sends are durable, unless the other disks have stopped. My first version lacked this | Sends from before the refusal | A leave waits for that queue |
| A leaver syncs its record and its archive before it ends ([L9](../eviction/L9-leaver-misses-messages.md)) | The messages up to the removal | One sync in each leave |
| The only archive appends its last index to the file `end` after each sync, and before it reports that sync | A truncated or deleted segment, also of a lone founder or with `archiveMembers` of 1 | Two syncs for each batch, only while there is one archive |

Rejected on paper:

- Queueing the sends instead of refusing them. The last member's `leave` waits for its sends, so every shutdown would hang.
- A seal that the last member writes when it leaves, and a forced restart without one. Every crash of a shrunk group would need an operator.
- An end mark in a file's name, or in the member record. Both rename a file for each batch, under the feet of any program that copies the directory.

## What no member can tell apart

In each pair, all running members have the same disks and get the same messages, so they must act alike.

**An emptied last directory.** B has left a view of A and B. In the first run, A stops, and its disk is lost. In the
second, A admits C, of which B never hears; they accept messages, A's disk is lost, and C is late. A restart by
B and the empty A is right in the first run, and reuses indexes in the second. So it waits. Only B's consent to each later
view would help, and B has left. That a view of one takes no sends or swaps does not change this: it only
makes the first run lossless. Nor does it help that B was joining again and has A's last slot, because C may have been admitted after B crashed.
An operator may also have forced A to run alone. `LastLeaverTest` runs the second case.

Both seeds were this case: their traces ended with the only voter's directory emptied. The random runs then spared that directory for a while.
They damage it again, also after an orderly shutdown. If the restart waits, they put its intact state back, and demand that nothing is lost.

**An old copy of the only archive.** In the first run, the member loses power at index 100. In the second, its directory
is copied at index 100, it accepts up to 200, and the copy is restored, end mark included. The first run must restart.
This remains for a lone founder, for `archiveMembers` of 1, after a force, and for the last member's queued sends if the
leaver's disk had stopped.

**A copy of a view of one that later admitted new members.** B has left a view of A and B. In the first run, A loses power. In the second, its directory
is copied at that moment, A admits C, they accept messages and lose power, the copy is restored, and C is late. B was down throughout. A and B have the same disks in both runs, and hear
nobody else. The first run has no faulty directory and must restart, so the second does. The only other choices are a force after every crash of a shrunk group, or B's consent to each
joiner, which a retired B never gives. A running group's announcement, or C's answer, exposes the copy. `LastLeaverTest` has this case as an expected failure.

An inode number or a birth time in the record would expose a copy by `cp`, but not the snapshot of a volume or a machine, so each pair remains. It would also make every moved directory need a force.

**Two faulty archives of three.** In the first run, all lose power at index 100. In the second, C's disk stalls at 100, A and B accept
up to 200, and both are restored to 100. Only a sync on all three for each message would differ, and then one stalled disk stops the group.
Two *truncated* archives could be told apart by end marks on all archives. That would double the syncs of every group, for a fault beyond the promised one.

## The promises of release 0.2.0

Its manual promised that one old copy loses nothing, and excluded a view of one, `archiveMembers` of 1, and a copy without a seed on another host. The code keeps that promise in
more cases than it did then, and the first two exclusions have shrunk to the pairs above. One case was promised and never held: a copy of a view of one whose seed is the member that had left.
It is the third pair. The manual also let the last leaver restart alone, which [loses messages](L22-cold-backup-of-last-leaver.md) if its directory is a backup, so that restart now waits for the second-last one.

## Tests

`SoleVoterTest`. It also runs both seeds, and seed 9012, whose voter once lost its record after the ballot.

## What 0.4.0 changed

The pairs above are sound, but "the first run must restart" was a choice. Both runs now wait. See [the decision](../../decisions/sealed-view.md).
