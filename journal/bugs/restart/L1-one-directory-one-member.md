# L1: one directory counted for two members

**Found by** a model-run test of the operator's tools, on real processes.

## How it showed

- Two of five members had first started from copies of other members' directories. Cut off and rebooted,
  they restarted as "4 of 5", and both sides accepted sends.
- In a group of three, one directory was restored from another member's backup, or a member with a default
  name got another's address. Two directories restarted the group, and over 600 accepted messages were lost.

## Cause

Every quorum was counted over a union of ids. A directory added all ids in its record, and its process's
name added one more. That held for the ballot, the proposal's record and the first view. Quorums intersect
in disks, not in ids.

## Fix

- `DirectoryMatching` matches directories and the members of one set one to one. A directory stands for its
  newest identity in the set. `DurableView.hasDirectoryMajority` applies the same rule to the record and the first view.
- The candidate assigns the identities that a directory takes over by name. Before, each directory took what fitted its name.
- A directory that last ran under another name answers by name only if it is a duplicate. One-to-one matching
  alone misses this: a voter without an archive, at an archive member's address, is unmatched among the archives, and stood in for the silent one.
- A member that gets an answer from one of its own former ids has a copy, and drops that id and the older ones.
- A learner is not promoted while one of its former ids stays a voter. Otherwise one real directory could be two
  members of a view, and a restart would wait for the second for good.

## What was rejected

Counting a directory's second identity as "faulty" instead of silent needs no promotion rule. But two of three
directories would then restart, one of which may be an old copy.

## Cost

A directory of ad1cc13 that is two members of the last view now counts once, and may need a forced restart. An
empty directory at a reused address still answers for that name: nothing tells it from the member's own emptied directory.

## Tests

- `model/restart.pml` has `ALIASES`. `BUG_COUNT_DISK_TWICE` loses a message after 605 states, and forms a second
  group after 2,479. The first two settings that I tried for the second group found nothing, because the new view
  still needed a majority of all four disks.
- `DirectoryIdentityTest`: five cases fail without the fix.
- `IdentityFaults` adds clones, foreign old copies and swapped addresses to `simulate --archive`. It runs last, so
  earlier seeds keep their schedules. Its first version chose any three members, and found nothing in 100 seeds
  of the old code. It now chooses a bare minority of the archives and runs more often, and finds the bug in seeds 23, 35 and 80 of
  `--members 3 --seeds 1..100`. It is the planted bug `DIRECTORY_ANSWERS_FOR_TWO_MEMBERS`. With only the rule for reused names
  taken out, seven minutes of those runs found nothing: that rule matters only for a voter without an archive, which
  those runs rarely have. The fault now moves such a voter, and cuts the power before it can replace the stale archive. With four
  members and three archives, it is the planted bug `DIRECTORY_ANSWERS_FOR_REUSED_NAME`. Seed 119 found it in 91 s on a loaded machine, and after other fixes seed 8 did in 21 s.
