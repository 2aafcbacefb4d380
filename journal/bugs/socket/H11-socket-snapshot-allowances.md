# Socket clients were evicted for slow snapshots and restores

**Found by** a model-run test of the clients. Five Python gateways needed 14 s to capture their state. One joiner asked all of them in turn, and
four were evicted. A client that needed 14 s to restore was evicted at each of three attempts to join.

**Cause.** The group excuses the time inside `takeSnapshot` and `restore`. `ClientSession` only queued a frame in each, and returned. The client's real
work then counted as an application that consumes nothing.

**Fix.** Version 2 of the local socket has three more frames from the client, and both callbacks wait for them. The Python client sends them from
`receive_event`, so its users change nothing.

| Option | Why not |
| --- | --- |
| Wait for the first chunk, with no new frame | A client may capture at once and send later, as the Python tests do, and would receive nothing until then. A hung client would also hold a joiner for 60 s. |
| Infer the end of a restore from the socket | Java cannot read the length of a socket's queue, and the client reads ahead. |

**Cost.** Delivery pauses for a round trip at each snapshot. A hung client that gets a request is excused for 10 s, because the request may
only be behind unread events. Clients of version 1 got [their allowances](../archive/O18-snapshot-to-slow-disk.md) later.

**Tests.** `SnapshotProgressTest`, and `test_next_receive_acknowledges_a_restore_and_a_capture` in `test_interrupts.py`.
