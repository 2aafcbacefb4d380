# Slow disks stopped delivery for good

**Found by** a model-run test of the restart.

**How it showed.** Three disks dropped to 1 MB/s under a backlog of about 10 MB. Nothing was delivered for 60 s, in which
one member started 12 archives.

**Cause.** The whole backlog was one batch, and a batch that took over 5 s closed its archive. The write completed, its
result was discarded, and the next archive wrote the same batch.

**Fix.** Closing gained nothing, because the next archive had to wait for the same write. A timeout now only marks the
member as failed, so that the group can replace it. The archive stays open, and the write counts when it returns.

Bounding the batch alone, as first suggested, would leave the same loop for one slow sync. It is still needed to deliver
a backlog in steps: a batch holds what the disk last wrote in 2 s, and at least 1 MiB. If every disk is slow, replacements
could go round the group, so a member's timeout doubles after a task that exceeded it, until a task is fast again.

**Cost.** A disk that hangs right after a slow write is marked as failed later. It shows as stalled after a second, as before.

**Test.** `StorageFaultTest.writesThatExceedTheirTimeoutOnlyDelayDelivery` fails without the fix, with and without spare
members. The simulated disk has no throughput limit, so no test in the repository covers the batch limit.
