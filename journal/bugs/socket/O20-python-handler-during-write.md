# O20: a signal handler's write failed during a blocked write

**Found by** a model-run test of the clients. A client sent messages of 1 MiB, and its SIGTERM handler called `leave_group()`. That raised
`RuntimeError: concurrent poll() invocation`, so the client lost the results of its sends.

**Cause.** CPython runs a handler inside `poll()`, and a poll object refuses a nested call. The sweep for [O17](O17-python-signal-handler.md) ran
its handler at every call and return, but never inside one, and none of its writes blocked.

**Fix.** Each wait for the socket's buffer has its own poll object. The one for input stays, because a handler may not call `receive_event`.
The cost is one allocation for each write that blocks.

**Test.** `test_signal_handler_can_leave_during_a_blocked_send`, with a real signal.
