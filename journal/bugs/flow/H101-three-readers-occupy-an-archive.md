# H101: three readers kept an archive to themselves

**Found by** a model that tested 0.4.0. While three joiners replayed checkpoints at a round trip of 100 ms, a lagging voter got no batch and was
evicted. Further joiners dropped valid checkpoints after 10 s, and downloaded snapshots.

**Cause.** A source refused a fourth upload, and had no queue. A reader sent its release and its next request together, so it took the free
upload again. A refused reader could not tell a busy source from a failed one, and counted the wait as no progress.

**Fix.** `FileTransfer` uses the `UploadQueue` of [H87](../restart/H87-one-donor-serves-all-joiners.md), so the next request goes to the end of the
queue. Voters precede joiners in three of four turns. `HistoryClient` asks each source, and waits in the shortest queue. `CheckpointReplay` excludes
that time from its timeout. A wait of over 2 s halves the batches, which shortens the turns. The copying of held entries has the same queue.

**Tests.** `BusyArchiveTest`, both cases of which fail without the fix, and `UploadQueueTest`. Both of the tester's scripts hold with real processes.

**Cost.** Readers beyond the third now share a source's rate, so each is slower than the first three were. A source whose reads hang keeps its
queue for 3 s before it refuses it, and not for 1 s.

**Beside 0.4.0.** An old reader waits in a new source's queue. An old source still refuses, and its readers count that as a failure.

**Limit.** The leader still evicts a voter after 10 s without a batch. With the smallest batches, that needs a queue of voters alone that is 10 s long.
