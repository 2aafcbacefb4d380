# Slow callbacks that sent built an unbounded backlog

**Found by** a model-run test of the API, which saw a backlog of 340 s.

**How it showed.** Three members needed 200 ms for each order, and replied from the callback. Another thread offered 200 orders/s. None was refused, and after 40 s the backlog had 8,373 messages.

**Cause.** A slow callback looks like a stalled pace, and a stall releases the queue up to the callback's message. Other threads are refused only when the queue is full, and each callback emptied it.

**Fix.** Messages that leave without credit for a callback's send count as still queued, for other threads, until the member has credit again. The same run keeps a backlog of 180 to 320 messages.
Refusing at every such release, as after a callback's own refusal, was rejected on paper: a stall of 140 ms would then refuse sends in a group that is not overloaded.

**What remains.** Callbacks of over 1 s may wait for another thread's send, so [their exemptions](H13-waiting-callbacks.md) still apply, up to a share of the retention limit.

**Test.** `StalledSendQueueTest.slowCallbacksThatSendMakeNoRoomForOtherThreads`.
