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
in 3 of 7 runs, for up to 27 s, until the test gave up. The one log that we kept shows a new leader every 3 s. Exempt messages now have at most 2 MiB unaccepted.
Why the lower layers did not recover from that burst is not diagnosed.

**What cannot be fixed.** A member sees the same in two situations: a callback waits on a latch for a worker's send, or a callback hangs beside an
unrelated sender. The first needs every send to pass, and the second needs the senders to stop. So the last two rules end at the member's share of a quarter
of `retentionBytes`, and an application beyond these limits still hangs. An exception would need an interrupt of a callback that may only be slow, on most members at once.

**Cost.** If most applications hang, each sender passes one more queue, or 16 if it waits for its results, within that share.

**Tests.** `StalledSendQueueTest`, which also has the remaining case as an expected failure.
