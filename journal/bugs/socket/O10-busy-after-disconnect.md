# The local socket answered BUSY after a disconnect during a snapshot

**Found by** a model's reading of the documented limits.

**Cause.** The daemon learns of a disconnect at the end of the stream. Its reader waited at a full snapshot pipe before that, for up to 5 s for each chunk,
and the next client waits only 1 s.

**Fix.** The pipe counts bytes instead of chunks. When another client connects, the pending pipes grow from 1 to 16 MiB, more than a socket
buffers, so the reader reaches the end if there is one. Failing the snapshot instead would let a stray connection spoil that of a healthy client.

**Test.** `LocalSocketServerTest.admitsAClientAfterADisconnectBehindUnreadChunks`.
