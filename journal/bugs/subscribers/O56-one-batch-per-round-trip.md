# O56: a distant reader gets one batch in each round trip

**Found by** a model that tested readers on an emulated long path.

**How it showed.** At 150 ms, a subscriber read 10 MB/s and a member 7 MB/s, so neither could follow a faster stream.

**Cause.** Each request named the end of the previous reply. A member's batch also took a round trip for its first chunk, and one for each 2 MiB.

**Fix.** A member [requests ranges of slots ahead](../../decisions/catch-up-pipeline.md). A subscriber sends **continuations**, which start wherever the source's last reply has ended.
The source starts one only when its socket has taken that reply, so it still holds one batch for each subscriber. A flag in each reply says that it accepts them, so both sides work with release 0.4.0.

**Test.** `LaggingSubscribersTest.distantSubscriberFollowsAStreamOf15MegabytesPerSecond`, `LaggingHostsTest.distantHostReducesItsLag` and `SubscriberServerTest`.

**On real processes,** with a round trip of 150 ms and incompressible messages of 100 KB, in MB/s over the first 10 s:

| | Subscriber | A joiner's replay of its checkpoint |
| --- | --- | --- |
| 0.4.0, with either size of the buffers | 11.3 to 12.6 | 4.2 to 6.5 |
| The fix, with Linux's default of 4 MiB for `tcp_wmem` | 17 to 18 | 15 to 17 |
| The fix, with 32 MiB | 49 to 67 | 20 to 48 |
| New readers in a group of 0.4.0 | 7.4 to 8.3 | 6.4 to 6.6 |
| A subscriber of 0.4.0 in a new group | 11.6 | |

The new subscriber's lower rate in a group of 0.4.0 is probably the cost of its first trials, each of which opens a connection.

**What went wrong.** The simulator's connections reordered frames, because they had never had two in flight. A continuation overtook the first request, and the subscriber failed on a repeated index.

**What remains.** The kernel's buffers limit a connection, as [the guide](../../../docs/subscribers.md#limits) says.
