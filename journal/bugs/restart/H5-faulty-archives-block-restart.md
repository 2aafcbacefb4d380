# H5: faulty archives blocked a restart that the other disks could carry

**Found by** model-run attempts to break [the first fix](H5-one-member-blocks-restart.md), and a model-labelled reading of the tests.

| How it showed | Cause |
| --- | --- |
| One of two archive members could not write, in a larger group. Or two of three had no room for the last entries | The restart had to be stored by a majority of the old archives |
| A disk's reads hung while its member started | A member answered only after it had read its directory |

## Too few writable archives

If the archives that can write are no majority, the candidate asks other voters to copy the history, and replays it once a majority of the
voters holds it. Every later restart hears two directories of any such majority, and pools all files that it hears of.

Rejected on paper:

- Counting the unwritable archive as a holder. The model allows that for its one faulty disk, but a full disk is not that fault: once it has
  room again, an emptied second archive would lose replayed messages.
- Recording only the last index. That turns the same loss into a wait, which only a force ends.
- Naming a few substitutes in the record. That copies less, but every later restart would need their answers, and the sets pile up.

**Cost.** In that case, half of the group downloads a snapshot and its entries, four members at a time. This was not measured above 12 members.

## Hung reads

A member whose read has made no progress for 30 s answers by name, like a directory with an I/O error. It writes nothing, and
enters no group, until the read ends. Progress is one entry or 16 KiB of a snapshot, so a slow disk never times out.

**Cost.** The hung disk is then the one fault that a restart tolerates. If a second archive is an old copy and the third one lagged,
the restart loses messages, where it used to wait. The remedy for that wait, an empty directory, had the same risk.

## A hang in opening or locking the directory

`join` blocked there, before the member had a network, so it was silent. `FileDisk.open` now works on a thread of its own, and returns after 5 s. Every call
waits for the lock, so the member looks like one whose reads hang, and answers after 30 s. It needs no lock for that, because it claims no identity of the directory.
A late failure is unchecked and ends the member: a directory that another member has locked must not count as damaged.
`FileDiskTest.openReturnsWhileTheLockHangsAndCallsWaitForIt` makes the lock file a FIFO.

## What remains

- **A view of two with one unwritable disk.** If A restarted without a record on B's disk, admitted C and was then emptied, B's repaired
  disk and the empty A would restart from the old history, and reuse indexes. A alone could accept no send either.
- **A majority of the view without room.** No other disk is left, and the new generation could sync no message.
- **An unwritable second-last leaver.** Suppose that the last leaver A restarted with a new member C, without a record on B's disk. A backup of A from the shutdown
  and B's repaired disk would equal the directories just after that shutdown, and restart without C's messages. Only one directory is faulty at any time.

A force ends each of these waits. `FaultyMemberRestartTest` and `LastLeaverTest` have an expected failure for the view of two and for the leaver.

## Tests

`model/restart.pml` with `SUBSTITUTES`; `BUG_COUNT_VOTER_WITHOUT_COPY` loses a message. In `FaultyMemberRestartTest`, the tests
`votersReplace...` and `diskWhoseReadsHangAnswersForItsMember` fail without the fix.
