# A slow socket client was evicted as stalled

**Found by** a model-run test of recent fixes.

**How it showed.** A Python client consumed 150 messages/s of a burst of 15,000 small ones. It was evicted with "it lags by 19181 ms" while it was catching up.

**Cause.** `FrameWriter` freed its queue only after a whole batch of 256 KiB. Below about 26 kB/s, one `onMessage` therefore blocked for over 10 s, and `LagPolicy` saw no progress.
The same blindness let the pace of slow clients advance in steps of 256 KiB.

**Fix.** Version 3 of the local socket has `CONSUMED`, and a member reports that index.
For a client that cannot report, and for 10 s after a write has waited for 100 ms, each write of 32 frames frees its part of the queue, and the socket's buffer holds about two such writes. That smooths the pace, and
covers clients that cannot report: those of versions 1 and 2, and leavers. The buffer grows again for the last frames, so that `TERMINATED` needs no read.

| Rejected on paper | Why |
| --- | --- |
| Block `onMessage` by a window of unconsumed bytes, and change no report | One large message behind many small ones still blocks it until they are all consumed |
| Use the consumed index for the pace too | A program that sends before it reads, or drives several members from one thread, would deadlock. So the report also has `bufferedCount`, which only flow control adds |
| Count a voter's queued slots as lag | It would evict a client that pauses within the documented 512 KiB. A hung voter is evicted 10 s after that queue is full |

The Python client of version 2 could not connect to a released daemon, which broke two upgrade scripts. It now falls back to each lower version.

`LEFT` does not have the mistake: `TERMINATED` follows the messages in the same stream.

**A regression.** The first version also let `takeSnapshot` wait for as long as the client consumed the messages before the request. That counted as a slow snapshot, and a model-run test saw a joiner wait for such
a donor for 60 s. It was undone: a client that is over 10 s behind loses the joiner to another donor, and its snapshot fails 30 s later.

**Cost.** `DeliveryBenchmark` on 3 shared cores, one run each. For clients before version 3, 200 B fell from 2,020,000 to 645,000 deliveries/s, 2,000 B from 474,000 to 283,000, and 64 KiB from 14,400 to 12,300.
The first version used small writes for every client. Version 3 now gets 1,840,000, 394,000 and 15,900.
The shared memory has format 5. The benchmark itself had been failing on `ACCEPTED` frames.

**What remains.** A client that cannot report must read about 64 messages in 10 s, or 4 KiB of smaller ones. `verySlowClientOfVersion2IsNotEvicted` is the expected failure.

**Tests.** `ClientProgressTest.slowClientIsNotEvictedAndHoldsNoJoinerAsItsDonor`, and `FrameWriterTest`, which was the expected failure.
