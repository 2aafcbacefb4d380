# Tiny sends filled the daemon's heap

**Found by** a model-run test of the clients. With the senders stopped, 5.8 million sends of 1 byte fitted the send buffer of 32 MiB, and filled a heap of 1 GiB.

**Cause.** The daemon held a future and an action for each send, about 170 bytes, while the buffer counted 5. An embedded `multicast` had the same gap.

**Fix.** The daemon uses `offer`, and one listener for all acceptances. The send queue holds at most one unaccepted future for each 128 bytes of its size.
Adding 128 bytes to each message would have been simpler, but would have changed the documented capacity for every payload size.

**Tests.** `futuresOfTinyMessagesAreLimited` and the test of `PipelinedSender` in `StalledSendQueueTest`.
