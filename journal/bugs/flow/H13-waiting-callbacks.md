# Callbacks that waited for capacity or for another thread's send stopped the group

**Found by** a model-run test of the API. Three members answered each order with a reply, through `offer` and `awaitCapacity`, or through a worker
thread. Nothing was delivered for 25 s, and nobody was evicted.

**Cause.** The senders wait for the pace, the pace waits for the callbacks, and the callbacks waited for the senders. The send queue broke that cycle
only for a callback's own messages, or a future that the callback itself waited for.

**Fix.** `CallbackWaits` holds all exemptions from the credit.

- A callback that is refused counts like one that has sent: a stalled pace releases the queue. Other threads are then refused until the member has
  credit again. Otherwise each consumed message would admit another queue of theirs, without any bound.
- After 1 s in one callback with a stalled pace, the queue is released once. A thread that waits for a send's future repeats that, up to 16 times for one callback.
- One callback a second would still be an outage. So while callbacks keep lasting until the released messages are accepted, such a wait releases at once.

**A failed attempt.** The first version released a whole queue at once. Three members then sent 32 MiB each in one burst, and on 3 busy CPUs the group accepted nothing
in 3 of 7 runs, for up to 27 s, until the test gave up. The one log that we kept shows a new leader every 3 s. A limit of 2 MiB unaccepted for each member still grew with the group: 20 simulated members on links of 4 MB/s had 752 of 812 messages pending after 22 s.
All senders together now have the window of an idle group unaccepted. That run then ends within 18 s, without a recovery. Links of 2 MB/s still see one.
Using the current window instead was a mistake that the original script caught: slow callbacks had shrunk it, and the queue drained at 700 messages/s.
Why the lower layers recover so slowly from seconds of queued blocks is not diagnosed.

**Beyond the limits.** A member sees the same in two situations: a callback waits for a worker's send, or a callback hangs beside an
unrelated sender. The first needs every send to pass, and the second needs the senders to stop, so no rule gives progress in bounded memory.
The exemptions end at the member's share of a quarter of `retentionBytes`. At first, later sends just queued, and the group still hung. They now get an answer:

- A send that no exemption would cover is refused. One last exemption, 3 s after the previous one, first releases every pending future, also
  one that is awaited through a latch. Without that delay, a callback of 1.1 s would have caused refusals.
- A queue that exceeded the share before the stall can neither leave nor be refused, because `offer` has returned its sequence numbers. After 10 s,
  `join` and `get` throw.

| Rejected for that last case | Why |
| --- | --- |
| Release the queue anyway | 400 hung applications would get 12.8 GB |
| Complete the future as `Unknown` | Applications take that as the end of their member |
| Interrupt the callback | It may only be slow, on most members at once |

**The queue beyond the share.** A wait on a latch behind such a queue never ended, and a model-run review noted that this breaks "every send gets a result". Three members with 1,200,000
queued messages each had no result after 60 s. The share was the mistake: it assumes that all members have full queues of incompressible messages, and that no archive takes the backlog.
A blocked member holds the group's whole backlog itself, so it can measure it. After the 10 s, the queue now leaves, once for each callback, while that backlog is below five eighths of the member's limits.
A member with archives drops its backlog at half of them, so it never stops. The same run then has all three results.

**Why no system can do the rest.** In a memory-only group, an accepted message must be in the memory of a majority until it is consumed. If most applications stop, nobody is evicted, and the send
buffers together can exceed that memory. Acceptance is then impossible. The other results are excluded too: a refusal is immediate, `offer` has returned a sequence number, and `Unknown` ends the member.
Refusing earlier would break the local socket's promise that a send which fits the buffer is not refused. A late refusal would silently lose the messages of a program that checks only the immediate one.
So `join` and `get` throw there, and a latch waits: `sendBehindAQueueThatExceedsTheMemoryGetsAResult` is the expected failure. A member whose own callbacks run cannot measure the
others' backlog, so its sends also wait while most applications stop, as the guarantees say. And an application that retries a refusal for ever still hangs.

`hungCallbackStopsASenderAfterOneQueue` required the second queue to stay pending for 60 s. Its replacement, `hungCallbackStopsASenderAfterTwoQueues`, requires that for 10 s, and then its results and a refusal.
The original [runs again](../../decisions/weakened-checks.md#original-forms).

**Cost.** If most applications hang, each sender passes up to two more queues, or 16 if it waits for its results, within that share. It is then
refused, where it used to fill its send buffer.

**Tests.** `StalledSendQueueTest` and `ExemptBurstTest`.
