# R2: a member stayed in an old view once

**Unexplained, and not reproduced.** It has no row in the known issues, because we have neither a trigger nor a test.

At f9cfb510, the random disk faults of case R2 ran with seed 495995 on a machine whose load average was about 100. In the fifth round, all syncs failed, all four members were killed, and three of them lost power.
After the restart, the four were not in one view with accepted sends within 60 s. The member that had kept its power last logged a view of three members, 50 s before the timeout. The other three kept archiving, and the index kept rising.

The script deleted the members' logs, and it compares ledgers only after that wait. So we know neither whether that member was stalled or starved, nor the state of its ledger. The four earlier rounds had equal ledgers with every accepted message.

The same seed then passed that round in 12 of 12 runs of that commit. Eight further runs on starved CPUs ended before it. To keep the logs, set `FIELD_LOG_DIRECTORY`.
