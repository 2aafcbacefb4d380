# The daemon cut off a leaving client

**Found by** two model-run tests of the clients. A client sent 1,000 messages, left, and needed 7 ms for each. When its successor connected, its stream
ended after 696 to 779 of them. Without a successor, a client with a backlog of 20 s received about 6,800 of 20,000.

**Cause.** Two fixed limits ignored that the client was still reading. The daemon closed the member at `leave-timeout`, and took the member's
termination for the end of the session, although 512 KiB could still be queued. The next client gave those 1 s.

**Fix.** The daemon waits for the termination, and then for the last frame, as long as the client reads. Only a signal limits the total time.

A Unix socket shows progress only in steps of its buffer, and the Python client reads up to 256 KiB at once. Progress alone would therefore
take a slow reader of small messages for a hung one. So the limit applies only while a successor waits: before that, the group has
removed the member, and waiting costs nothing. We rejected draining beside the next member, because the old member holds its backlog,
and the direct memory is sized for one.

**Cost.** A successor waits for as long as its predecessor reads.

**Tests.** The two tests of a leaving client in `test_daemon.py`.
