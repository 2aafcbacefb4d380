# L40: after a shutdown, a half-close or SIGTERM dropped a lagging client's backlog

**Found by** a model that tested 0.4.0's clients, on real processes.

**Symptom.** A client lags when `baton shutdown` ends the group, and then calls `leave_group`, or its daemon gets SIGTERM. It read about 1,000 of 10,000 accepted messages, and `CLOSED` instead of `SHUT_DOWN`.

**Cause.** The daemon skips its graceful leave if the member has no majority, and then closes it, which drops the backlog. A member that has terminated and still delivers has no majority.
The same happened after an eviction, and in a partition.

**Fix.** Without a majority, the daemon waits while the member has durable messages or a decided termination for its client, under the limits of a leave. A member without a backlog still stops at once.

**Test.** `test_daemon.ShutdownTest.test_lagging_client_that_leaves_after_the_shutdown_gets_every_message`. With 0.4.0 it reads 9 of 50 messages.
