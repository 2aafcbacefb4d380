# L14: a founder's old copy restarted alone, beside the running group

**Found by** a model-run test of the restart, on real processes.

A founder without seeds was restored from a copy of the time when it was alone. It restarted as generation 2 while
the other two members ran on, and both groups accepted sends.

## Cause

The copy's record has a view of one, and knows no other address. The running group had no reason to contact a removed member.

## Fix

The view record keeps the addresses of sole voters, across restarts (`SoleVoters`). Each coordinator sends an
`Announcement` to those that are not in the view, once a second. A view of one waits 2 s before it restarts, so the copy
hears of the group, and joins it. The list of departures would not do, because it expires. For a group from release 0.2.0,
it is all that there is, so the restart that upgrades the group copies the founder's address from it. The first version only read it there, and
lost it after 256 departures (`LegacyHistoryTest.oldCopyOfAFounderWithoutSeedsJoinsTheUpgradedGroup`). A copy that runs the old release cannot hear the announcement.

The announcement has no answer. An inquiry would bring back the record of a second group with a higher generation, and a
coordinator that later lost its majority for a moment would terminate in its favour.

A copy from a view that had *shrunk* to one cannot restart alone at all ([L13](L13-last-member.md)).

The cost is up to three connection attempts per second to a retired founder's address, for the life of the group.

## What no member can tell apart

**A copy that nobody reaches.** In the first run, a founder without seeds is alone, and loses power. In the second, its
directory is copied at that moment, the group grows and removes it, and the copy starts behind a partition, at another
address, or while the others are down. It has the same disk, and gets no message in either run. The first run must restart, so the
second does. A founder with an empty directory and no seed that knows the group is the same pair, one step earlier. Only a configured seed tells them apart.

**Forced restarts.** In the first run, the missing members are gone. In the second, they run behind a partition, or were
forced there too. The forcing member hears nothing from them in either, and the force exists for the first. When two such
histories meet, both have accepted different messages at the same indexes, so no rule keeps both.

## Test

`SoleVoterTest.oldCopyOfAFounderWithoutSeedsJoinsTheRunningGroup`, also after a restart of the group. The unreachable copy is a test that is expected to fail.

## What 0.4.0 changed

No view of one restarts alone any more, so the announcements and their addresses are gone. See [the decision](../../decisions/sealed-view.md).
