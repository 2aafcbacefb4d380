# A view of one restarts only by force, unless it is sealed

## Problem

Three expected failures showed a loss or a second group under default settings ([L13](../bugs/restart/L13-last-member.md), [L14](../bugs/restart/L14-old-copy-restarts-alone.md)).
In each, the directory of a view of one was copied, the member admitted others, and the copy was restored. It then equals the directory of a member that admitted nobody.
Release 0.3.0 restarted both, and used five mechanisms to expose the copy where it could.

## Options

| Option | Result |
| --- | --- |
| Every view of one needs a force | Safe and smallest. But stopping all members one by one ends in that view, so every program that follows the manual of 0.3.0 would need an operator at each start |
| A seal, and a sealed directory restarts alone | Unsafe. A copy of the sealed directory restarts again beside the first restart. `BUG_SEAL_WITHOUT_WITNESS` forms a second group within 20 states |
| A seal, and the witness of 0.3.0, which stores the restart's proposal | Unsafe for a copy that is taken during the restart: it has the promise, and the witness may never hear of the first view. `LastLeaverTest.copyOfTheLastLeaverFromDuringARestartDoesNotRepeatIt` fails with that rule |
| **A seal, and the witness is a voter of the sealed view** | Chosen. The model finds no violation in 1.9 and 1.6 million states |

The last member orders `SealView` when it leaves, and ends once that record is synced. No view can be prepared after it. A restart then reads the record as a view of two,
so both directories store the proposal *and* the first view, by the rules that any view of two has. Any witness would do, provided that it follows from the record alone.

That deleted the witness's own rules in the quorum, the candidacy and the status table, two fields of the status, the relay of the sole voter's seeds, the announcements, and the list of their addresses.

The flag is stored as `isUnsealed`, so that a record of an earlier release, which lacks it, reads as sealed. That is what lets their shutdowns restart after the upgrade.
It leaves one old risk: a copy that an earlier release wrote while its view of one was running.

## One archive

`archiveMembers` of 1 keeps restarting alone. A force after each crash would make single-process groups unusable, and would add no safety: the operator has nothing
to compare the directory with either. The manual now says that restoring this directory is a return to a backup.

## Cost

- A crash while the view has one member, or while such a view is prepared or replaced, needs a force. So does a second crash before a forced member has admitted another.
- A witness that resigns as the founder is no longer excused. Both voters of a sealed view are now the last choice as the candidate.

## Wrong guess

I first wanted a force to keep accepting sends on one disk if no other member answered. That is the state of L27 again, and starting a second member is as easy as the force.
