# O18: a slow archive disk evicted a socket client with a large snapshot

**Found by** a model-run test of the fix of [H11](../socket/H11-socket-snapshot-allowances.md).

**Symptom.** A Python client passed 150 MB to a disk of 10 MB/s. `send_snapshot` blocked for 13 to 17 s, and the member was evicted for lag, also after each rejoin.

**Cause.** The group excused only the time inside `takeSnapshot`, which ends with the first chunk. A client with one thread then reads no
event until the disk has taken the last. For the same reason, clients of protocol 1 had no allowance at all.

**Fix.** The session tells the member whether a snapshot occupies its client, and that time counts like the callback's. It does so
while chunks flow. With protocol 1, it also does for 60 s after an unanswered request, during which the joiner waits, and after a restore until the client has read 4 MiB or 60 s have passed.

| Option | Why not |
| --- | --- |
| Spool the snapshot to a temporary file | It needs that space once more, possibly on the same disk, and does nothing for protocol 1 |
| Stay in `takeSnapshot` until the last chunk | The member reads chunks only after that callback has returned |

**Cost.** Protocol 1 cannot tell work from a hang. Such a client that hangs is evicted up to 60 s later, and delays a joiner as long, like an embedded
`takeSnapshot` that hangs. Its restore is limited to 60 s under traffic, and a client that sends chunks for ever is not evicted for that.

**Test.** `BusyClientTest`, which has the three cases beside a client that hangs.
