# H29: one full temporary directory blocked the restart

**Found by** a model-run attempt to break the fix of [H5](../restart/H5-one-member-blocks-restart.md).

One of three members had over 1 MiB of entries that the others lacked, and a full `java.io.tmpdir`. The restart never
finished, and named the two healthy members.

**Cause.** A member spools each file that it sends.

**Fix.** With less than 256 MiB free there, a spool file goes to the data directory if that has more. A temporary directory
that has more than that, but less than a snapshot, still fails a transfer of that snapshot.

Dropping the entries that cannot be sent was rejected: with one old copy elsewhere, they may have been accepted.

**Test.** `SpoolFilesTest`. A full file system needs root, so it uses a missing directory.
