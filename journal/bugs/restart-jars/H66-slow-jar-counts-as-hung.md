# H66: a slow disk with a large jar counted as hung

**Found by** a model-run review of the fix of [H57](../restart/H57-disk-hangs-after-its-read.md). It was reproduced in unit tests, which count the work between two progress reports, and not on a slow device.

A restart verified a whole jar, of up to 64 MiB, without a progress report. Below about 2 MB/s that takes over 30 s, and the directory then answered as faulty until the read ended.

**Cause.** Each loop had to report its own progress, and several did not:

- the verification of a jar, and the write of a copied one;
- the entries that an export or a replay skips in its first segment, and the scan after a torn record;
- the retirement of segments, and the deletion of history, jars and forced generations;
- the candidate's reads of the jars after its replay.

**Fix.** `DataDirectory` wraps its disk in a `ProgressDisk`, so each operation is progress, and the reports in the loops are gone. Only a single operation can time out.

A running archive keeps its timeout of 5 s for each task, because the group should replace a slow one. Its message said "a write has not returned", although
the task may have been reading a jar or verifying files. It now names both.

**Cost.** None measured. A restart waits for a disk for as long as each operation takes less than 30 s.

**Tests.** `DirectoryProgressTest`. Without the fix it counts 2.1 MB of reads, or 67 operations, between two reports.
