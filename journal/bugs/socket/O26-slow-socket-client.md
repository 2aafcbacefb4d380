# A slow socket client was evicted as stalled

**Found by** a model-run test of recent fixes.

**How it showed.** A Python client consumed 150 messages/s of a burst of 15,000 small ones. It was evicted with "it lags by 19181 ms" while it was catching up.

**Cause.** `FrameWriter` freed its queue only after a whole batch of 256 KiB. Below about 26 kB/s, one `onMessage` therefore blocked for over 10 s, and `LagPolicy` saw no progress.

**Fix.** Version 3 of the local socket has `CONSUMED`, and a member reports that index.
Each write of 64 KiB also frees its part of the queue.

| Rejected on paper | Why |
| --- | --- |
| Block `onMessage` by a window of unconsumed bytes, and change no report | One large message behind many small ones still blocks it until they are all consumed |
| Use the consumed index for the pace too | A program that sends before it reads, or drives several members from one thread, would deadlock. So the report also has `bufferedCount`, which only flow control adds |
| Count a voter's queued slots as lag | It would evict a client that pauses within the documented 512 KiB. A hung voter is evicted 10 s after that queue is full |

The Python client of version 2 could not connect to a released daemon, which broke two upgrade scripts. It now falls back to each lower version.

`LEFT` does not have the mistake: `TERMINATED` follows the messages in the same stream.

**A regression.** The first version also let `takeSnapshot` wait for as long as the client consumed the messages before the request. That counted as a slow snapshot, and a model-run test saw a joiner wait for such
a donor for 60 s. It was undone: a client that is over 10 s behind loses the joiner to another donor, and its snapshot fails 30 s later.

**A second failed attempt.** For clients that cannot report, the daemon wrote 32 frames at a time into a socket buffer of about 64 messages. A version 1 client at 150 messages/s then stayed in the view.
But `DeliveryBenchmark` fell from 2,020,000 to 645,000 deliveries/s of 200 B. Worse, a model-run test used an unchanged client that commits for 100 ms whenever its input is empty, and it fell from 15,600 to 1,200 messages/s.
Shrinking the buffer only after a slow write cannot tell that client from a slow reader, and comes after the full buffer that causes the eviction. The socket has its default buffer again.

**Cost.** The shared memory has format 5. The benchmark itself had been failing on `ACCEPTED` frames.

**What remains.** A client before version 3 cannot report, and must still read about 26 kB/s. If most clients are slow, the pace advances in steps of the socket's buffer. `verySlowClientOfVersion2IsNotEvicted` is the expected failure.

A leaving client cannot report either, because it leaves by a shutdown of its sending side. That matters only if the leave takes over 10 s. With a backlog in memory, a leaver that read 4 kB/s was removed
at once, and ended as `LEFT`. With a backlog in the archives it stays in the view, and was evicted after 10 s. `LeavingClientTest` has both cases, the second as an expected failure.

| Rejected on paper for a leaver | Why |
| --- | --- |
| Count a blocked write as progress | A hung leaver would stay in the view until its backlog reached a memory limit, and in an idle group for ever |
| Queue the whole backlog in the daemon | It went to the archives because it exceeds the member's memory limits |
| A request to leave that keeps the sending side open | It would work, but needs a version 4, and helps no client of version 3 |

**Tests.** `ClientProgressTest.slowClientIsNotEvictedAndHoldsNoJoinerAsItsDonor`, and `FrameWriterTest`, which was the expected failure.
`SocketBufferTest` fails with the small buffer.
