# L5: an interrupted write of the Python client

**Found by** a model-run test of the clients.

**Symptom.** Ctrl-C, or a default socket timeout, ended a blocked write. The next send completed the cut frame, and every
member delivered a payload that nobody had sent.

**Cause.** `flush` detached its buffer and called `sendall`, which does not tell how much it wrote before an exception.

**Fix.** The client waits only in `poll`, with a consistent state, and writes without blocking. A flag is set during each change
of state. A call that finds the flag set ends the connection with `INTERRUPTED`. So a blocked write resumes its frame, and any
other interruption ends the connection. The socket ignores `socket.setdefaulttimeout`.

`send_snapshot` had the same fault one level up: a second call after an interrupt would repeat chunks, and the group would
store that snapshot. It now ends the connection.

**Rejected.** The suggested `del output[:sent]` after each `send` is not enough. A signal handler can run between the return of
`send` and the deletion, and the bytes would then go out twice.

**Cost.** One more `poll` for each `recv` without a timeout, and two assignments for each event. Not measured.

**Tests.** `clients/python/test_interrupts.py` interrupts a blocked call with a real signal, and raises an exception at each line
of a send in turn. All its six tests fail with the previous client.
