# O35: short actions of send futures overlapped

**Found by** a model-run test of the clients, on a real process and without a fault.

**How it showed.** Each of 1,000 sends had an action that waited 1 to 20 ms in `Future.get()`. Every 2 s the result thread was replaced, so two actions
ran at once, and some finished out of order.

**Cause.** `ResultExecutor` replaces a thread that waits and has started no task for 1 s. One task completes a whole batch of futures.

**Fix.** Each future of a batch counts as progress. The executor's other tasks complete one future each.

**Rejected on paper.** A task for each future allocates on the data path. The JVM's count of a thread's waits would take an action that polls for a later future for progress.

**Cost.** One atomic increment for each send's future.

**Test.** `BlockingWaitTest.shortActionsOfALongBatchDoNotOverlap` fails without the fix.
