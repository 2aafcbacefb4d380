# O47: lagging subscribers repeat each other's disk reads

**Found by** a model that ran `subscribers.json`. [The design's entry](../../decisions/subscribers.md#the-cause) has that run.

**How it showed.** Four subscribers of one archive stayed seconds behind at 300,000 messages/s, while two archives were idle.

**Cause.** The archive read the same entries once for each, within one budget, and a subscriber left its source only after a failure.

**Fix.** Three changes, of which each has a test in `LaggingSubscribersTest`:

| Change | Test, which fails without it |
| --- | --- |
| The archive keeps its last 32 MiB of reads, and serves the rest of a batch from any position in it | `fourSubscribersCatchUp` |
| Every second read goes to the subscriber that is closest behind another, or behind the end | `fourSubscribersAtDifferentPositionsConverge` |
| A subscriber that is behind tries the other archives, [as a member does](../../decisions/catch-up-pipeline.md) | `subscriberLeavesASlowArchive` |

We considered two other orders, and built neither. The lowest position first lets one subscriber that is an hour behind take half of the disk for that hour.
The highest first needs no sharing, but the others' lags grow while each waits for its turn.

**On real processes,** twelve subscribers started 2.4 to 6.3 s behind one archive, under 42 MB/s of incompressible messages of 100 KB, on eight CPUs of a shared machine.

| Build | Result after at most 30 s | Read from the disk |
| --- | --- | --- |
| 0.4.0, three runs | 21 to 27 s behind | 5.2 to 7.9 GB |
| The fix, three runs | Current after 11 to 14 s | 1.6 to 1.9 GB |
| The fix, three more runs | 7 to 11 s behind | 2.6 to 3.3 GB |

The machine's load varied. The last row's archives read 87 to 110 MB/s, and the good runs' 135 to 145. The favoured subscriber gets half of that, which is then hardly more than the stream.
We take that for the cause, without a proof. In one of those runs the archive also moved. Twelve copies are 500 MB/s of TLS on one thread, which was 62% busy in a good run.

**Cost.** Up to 32 MiB of direct memory on an archive, for 3 s after a read.
