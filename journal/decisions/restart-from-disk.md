# Views on disk, and the restart

## Problem

A stopped group must restart with every accepted message, and stale directories must never found a
second group. Power can fail during a view change, and during the restart itself.

## Decisions

**Prepare and commit a view.** Syncing a view before voting in it would put a disk on the vote path.
Letting the view on disk lag freely was also rejected: two evicted members could then restart while
the group still delivers. Two ordered steps cost about 20 ms
([archive-acceptance.md](archive-acceptance.md)).

**Voters and archive members change separately.** Otherwise an eviction would wait for a snapshot. A
dead archive member therefore stays in its set, as a failed one, until it is replaced.

**A restart is a view change.** The founder's own view is no safe first view: if it died, no later
restart would find its majority. A generation is therefore provisional until the inherited majorities
have recorded its first view, through the ordinary prepare and commit. Founding a group and forcing a
restart are the same procedure with no inherited view.

**Only stopped identities promise.** A survivor that could promise would need a check in every vote,
sync and report. It terminates instead, and its successor promises. The cost is that the application
must rejoin. A survivor is stopped only once a quorum is in reach.

## What was wrong at first

- A record that a crashed process had renamed, but not synced, was taken as durable. A member now syncs
  its directory before it reads it.
- Everyone deferred to the longest archive even if its disk was too full to sync a promise. That blocked
  6 of 12 restarts in a model-labelled review. Such a directory now counts as missing.
- Random seeds were a weaker test than their count suggested. With the first schedule, nearly all
  directories returned within the grace period, which hides a wrong quorum. The schedule now also
  delays members beyond it, which still found none of four bugs in 150 three-member seeds. What works
  is to let some disks fall behind, cut all power, and return those disks first. That finds "one copy"
  in 44 of 800 seeds, "no archive majority" in 17 of 600, "view not synced" in 38 of 1,000, and "no
  voter majority" in 5 of 1,000. The scripts in `RestartTest` were written for these bugs.

| Planted bug | Failures in 400 seeds, first schedule | Found by `RestartTest` |
| --- | --- | --- |
| Accept when ordered | 49 | yes |
| Accept with one copy | 0 | yes |
| Restart without the archive majority | 0 | yes |
| Commit a view that is not synced | 0 | yes |
| Restart without the voter majority | not run | yes |
| Compare archives by index alone | not run | yes |
| Count a damaged archive | not run | yes |
| Acknowledge a generation despite a higher promise | not run | **no** |

## The second design: one faulty directory

### Problem

Model-labelled tests on real processes broke the design above in five ways. A truncated or restored
directory completed a bare majority, and 1,300 accepted messages were lost. Three removed members and
one old copy formed a second group. The archive of an interrupted forced restart outranked all others.
One flipped bit in a jar on the longest archive removed a module. And `onRestart` went to every later
joiner, at another index. The first four have one cause: a single directory could decide.

### Decisions

**A margin instead of a timer.** The 2 s grace period was the only protection against an old copy. The
quorum now meets every majority even without its largest host, and without any one archive. The price
is that 2 of 3 no longer restart. An empty directory counts by name, so a lost disk needs no force.

**The record names the generation.** Archives used to rank by generation and length. Now they never
rank: the highest view record selects a generation, and all its files are pooled.

**What must be durable before the replay.** A replay is a delivery, so the next restart must find it.

| Option | Result |
| --- | --- |
| Replay at once | A second restart without the longest archive drops the tail (`BUG_REPLAY_BEFORE_COPY`, found in 128,151 states) |
| Copy the tail, write no record | A shorter, prepared generation of an earlier attempt wins later (`BUG_REPLAY_BEFORE_RECORD`, three restarts, 12.6 million states) |
| Record the end, copy nothing | Rejected on paper: the loss of the one directory with the tail would block for good |
| Copy the whole history to each archive member | Built first. With 700 kB disks that two successive archive sets had filled, the history fitted on none, and the restart never finished |
| Copy the tail to each archive member | A copy that no majority needed used the space for the first snapshot |
| Copy the tail only if no majority has it, and sync a record | Chosen. The candidate spools the rest in its temporary directory |

Files are copied whole, record by record, so the copy does not depend on the format of an entry. A
tail therefore costs up to one segment more than necessary.

**When a forced restart takes effect.** The first attempt reverted it at the next start unless it had a
message, a swap or a second member, which leaves no window in which a crash decides anything. Random
seeds refuted that twice in 600: an application had already received `onRestart`, and waiting members
had heard of the reverted record and waited for its archive for good. Now it takes effect with its
first durable view, admits nobody earlier, and yields only to a generation that the others have
started. A member passes on only the record on its own disk, and forgets one that no directory holds.

**A provisional generation makes no callback.** It used to report roles and the abort of a pending swap,
which the next restart could contradict. Both now follow `onRestart` in the first view's archived slot.

### What was wrong at first

- The model counted a restart's copies as syncs of the old generation, and reported losses that the
  product cannot have. Copies now have their own field.
- A directory's files were verified once. A segment that was deleted while its member waited failed the
  replay, and the error blamed the application. Such a member now terminates as `RESTARTED`.
- One seed in 1,400 left an undelivered tail on one of three small disks, and the other two had no room
  for it. A directory now deletes what precedes its newest verified snapshot before it copies a tail.
- An orderly shutdown ends in a view of one member, which has no margin. With its directory restored from an old copy, an
  unforced restart lost the 35 messages that it had accepted alone. The others held only the prepared view, which looks the same
  after a crash. A removed member now records the commit, and a view states the revision that all its voters have synced.
  A copy made after that commit, or a truncation, is still undetectable, and a leaver does not wait for its last write.
- Three unrestricted restarts exceed 3.5 GB in the model. `CONTINUING` stops chosen generations after
  their replay, which leaves 1.2 million states for the forced restart.

### Open

Two forced restarts on disjoint directories can choose the same generation number. If both take effect
and one later joins the other, a restart cannot tell their archives apart.
