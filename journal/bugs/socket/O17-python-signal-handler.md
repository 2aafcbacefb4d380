# A signal handler that called the Python client ended its connection

**Found by** a model-run test of the fix for [L5](L5-python-interrupted-send.md). A handler that raised nothing called `request_status` during `receive_event`.
7 of 434 such calls ended the connection as `INTERRUPTED`; before that fix, none of 1,215 did.

**Cause.** One flag marked a change of state. A nested call took a change in progress for an interrupted one.

**Fix.** A call that finds a change in progress looks at the stack, and continues if the outer call is still on it. That alone would let a handler's send take the
sequence number of the outer send, or fall into the middle of a refusal. CPython runs handlers only at calls and loops, so those changes are now statements without either.
A handler that interrupts a write only queues its frames, and the outer call writes them. A nested `receive_event` would reorder events, and raises `RuntimeError`.

The same model also suspected that an exception during the decoding of `Accepted` or `Refused` leaves sends neither reported nor pending. A test confirmed it.
They now stay in `get_pending_ids()` until the event is returned.

**Tests.** Three in `test_interrupts.py`, which run a handler at each call, or raise at each line, in turn. All three fail with the previous client.
