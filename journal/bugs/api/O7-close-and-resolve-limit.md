# O7: `close()` on an interrupted thread, and the Python client's recovery

**Found by** a model-run test of the Java API and the Python client. Both fixes were the first attempt.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `close()` returned while the address was still bound | An interrupt ended its wait | It waits through interrupts, for the same 6 s at most, and restores the status | `MemberLifecycleTest.closeOnAnInterruptedThreadWaitsAndKeepsTheInterrupt` |
| Passing 98,500 pending ids to `request_resolution` ended the connection | The client ignored the limit of 1,024 unanswered requests | It defers the others, and sends one for each answer | `test_at_most_1024_requests_are_unanswered` |
