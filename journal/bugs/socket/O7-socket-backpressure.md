# The local socket refused sends against its documented rule

**Found by** a model-run test of the clients. A send was refused with 10.3 of 32 MiB pending and a longest wait of 1.6 s. The rule excludes that until one has waited for 4 s.

**Cause.** The send queue refuses by a prediction of a wait of 3 s, which is immediate while the pace stalls. The rule was written as if that were a measurement.

**Fix.** The daemon sends through `PipelinedSender`, which applies the prediction only once a send has really waited for 4 s. It samples a send's time every 100 ms,
so it needs no memory for each message. Correcting the document instead would have left clients without any rule that they can check.

**Cost.** At the start of an overload, a client can fill its whole buffer, and those sends can wait for much longer than 4 s.

**Test.** `StalledSendQueueTest.pipelinedSenderIsRefusedOnlyAfterASendHasWaited`.
