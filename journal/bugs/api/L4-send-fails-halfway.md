# L4: a send that fails halfway

**Found by** model-run tests of field faults and of the Java API, with a heap that the application fills and frees.

**Symptom.** After one `OutOfMemoryError` in `multicast`, every result named the previous message. After one in `offer`,
`getAcceptedSequence()` covered 19 messages that nobody delivered.

**Cause.** `SendQueue` and `RunBuffer` number the messages separately. A send appended its bytes, then allocated its result,
and only then counted the message. Also, an `ArrayDeque` stores an element before it grows. If the growth fails, the deque
looks empty, and later chunks overwrite the queued ones.

**Fix.** A send first allocates its result and its chunk, which changes nothing. Any `Throwable` after that, also from waking
the consumer, is stored in a field, since an assignment needs neither heap nor stack. The queue then refuses sends and yields
no run, and the protocol thread terminates the member in its next turn.

The same mistake was in four other places: moving results to the result thread, that thread's queue and its start, and the
`running` flag of `DeliveryQueue`. Each now changes its state after the step that can fail, or repeats that step.

**Rejected.** Making the whole send free of failures by reordering it. A `StackOverflowError` can occur at any call, so the
termination is needed anyway. Terminating on every error was rejected too: the chunk of a 1 MiB message is the likeliest
allocation to fail, and that was harmless before.

**Cost.** A pending future takes a list node of 24 bytes more. A send reads one more volatile field.

**Tests.** `SendOverflowTest` repeats a send on a full stack, with one more frame each time, and
`SendQueueTest.sendThatThrowsAfterQueuingItsMessageFailsTheQueue`.
