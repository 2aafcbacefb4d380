# Quiet senders waited behind large messages

**How it showed.** Beside a sender that overloaded the links with 1 MiB messages, the quiet senders' median rose from 11 ms to 250 or 300.

**Cause.** The target delay followed a latency that was weighted by bytes, and so rose to 500 ms.

**Fix.** It followed the median sender: see [the pace](../../decisions/pace.md#large-messages-o42). The [probe of the window](../../decisions/flow-control.md#a-target-delay-that-cannot-confirm-itself) has since replaced that estimator.

**Tests.** `FlowControlTest.quietSenderDoesNotWaitBehindAQueueOfLargeMessages`, on links that are one FIFO each. The cost model shares a link evenly among connections, and showed medians of only 16 to 121 ms before the fix.
