# H5: one faulty member blocked the restart of all

**Found by** model-run tests of the restart, the storage and field conditions, on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One of three could not write a snapshot, and no view came | The first view needed the snapshot of every nominee | It needs a majority, like every later view. `model/restart.pml` has the same rule |
| The candidate's snapshots failed for 2 s, and all other daemons exited | Joiners counted 8 refusals, although there was one donor | In a provisional generation they retry every 500 ms |
| The candidate's application hung, and four healthy members waited | It was the only voter and donor, and nothing limited that | `FounderWatchdog`, below |
| A read-only or failing disk ended its member, which the others need | Any `IOException` at the start was fatal | An I/O error counts as damage. On a read-only file system, the lock is a shared one. Missing permissions still fail the start with their cause, as on ad1cc13: that is a mistake in the setup, which a start without the directory would hide |
| A stateless member stored `hasState` false, and the right application was refused | A rebuilt record took the flag from the local application | It is checked against the snapshot and against the other members, before any write |

## The hung candidate

The candidate gives up after 30 s without a byte or slot of progress. A slow application looks the same, so a
fixed timeout would make a long `restore` a livelock. The timeout first doubled with each generation that had reached no view.
A model-labelled reading showed that crashes then count too: after ten, a hung candidate blocks the restart for over eight hours.
It now doubles with each resignation. The members pass that count on in their statuses, so it needs no file. The candidate adds its own id to its record, so the next attempt sees which directory
failed, and ranks it last.

The suggested fix was to terminate. That is not enough: a hung application never gets `onTerminated`, so it never
rejoins, and a group of three needs all three directories. A candidate that hangs in the replay therefore goes back to
answering, and terminates when the replay returns.

My first version still terminated a candidate that hung later, which fixed five members but not three. A model-run attempt to break the fix found that too (H27). A socket
client takes that path, because its replay fits into the socket's buffers. Such a candidate has entered its generation, and cannot
promise. It now stops admitting, and answers for up to 30 s like an unwritable directory, which the quorum already tolerates.
That would use up the one tolerated fault, so it also states the index that it has replayed, and nobody restarts below it.

## Cost

An application that is silent for over 30 s in `restore` or `takeSnapshot` costs a restart one more attempt for each
doubling. A waiting member that could not read a file rejoins after 30 s to read it again, because an error that has passed must not lead to a forced restart.

## Tests

`FaultyMemberRestartTest`, and the two stateless cases of `RestartSetupTest`. The read-only mount needs root, and has only run on real processes.
