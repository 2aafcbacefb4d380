# L28: a wrong wall clock deleted all history

**How it showed.** A model-written script put the clocks of all hosts 8 days ahead for 3 s. Every archive deleted all its history, and logged nothing.

**Cause.** A file's age was the wall clock minus the time in its name. The same age selects the larger share of the disk for the
last 60 s, so even a step of one minute could halve the history.

| Option | Why not |
| --- | --- |
| Delete only once the wall clock has agreed for an hour | A clock that was far behind when the file was named stays wrong for good |
| The smaller of the wall age and the time since the process started | A member that restarts weekly never deletes by age |
| One saved clock for the directory, which also names the files | Every writer needs the same instance, and the start value for the files of earlier releases is a guess from their names |

**Fix.** No decision reads the wall clock. `HistoryAges` counts each file's age by the monotonic clock, and saves the ages in the file `ages`.
Every fault of that file, and every restart, can only lower an age. A copy takes the age of its original; otherwise history would never expire in a group whose archive role moves weekly.
Each deletion is logged with its cause.

**Cost.** Time without a running member does not count, and the history of earlier releases starts at the age 0. The size limits still apply to both.

**Tests.** `ArchiveCommandsTest.historyDoesNotAgeByTheWallClock`, and `HistoryRetentionTest`. That test used a new `HistoryRetention` for each segment, with the wall clock.
It now keeps one, with the monotonic clock, and expects the same counts.
