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
