# H29: the fallback for spool files selected a read-only data directory

**Found by** a model-run test of the operator's tools, as a suspicion from reading the code.

**Cause.** With less than 256 MiB free in `java.io.tmpdir`, every spool file went to the data directory if that reported more free space.
A read-only disk does, and a hung one blocks the query. The temporary copy of a jar had no fallback at all.

**Fix.** The threshold is gone. Every file starts in the temporary directory, and moves to the data directory only when its creation or a
write fails. That also covers a temporary directory with more than 256 MiB, but less than a snapshot.

**Test.** `SpoolFilesTest` covers the move. A small or read-only file system needs root, so no test in the build shows the wrong selection.

**Cost.** A large file can fill the temporary directory until it has moved, and its first part is written twice.
