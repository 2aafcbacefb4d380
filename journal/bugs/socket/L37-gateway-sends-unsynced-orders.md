# L37: the example gateway dropped orders after a power loss

**Found by** a model that tested 0.4.0, and cut the power of an ext4 image under `gateway.py`.

**Symptom.** 1,494 of the 2,508 orders in its log were never delivered, and it exited with 0.

**Cause.** It sent orders that it had not synced. The power loss shortened the log, so new orders got numbers that the group had accepted, and were dropped as repetitions.
It never compared the group's last number with its log. The manual's Java sample had the same gap.

**Fix.** Both sync before they send, and stop if the group is ahead of the log. The gateway also syncs the log's directory and what a killed predecessor wrote, and removes an incomplete last order.
It works in batches of 5 ms, because a sync after each event would starve its event loop. The order book and the counters keep no log of orders, and the order book's checkpoint was already atomic.

**Tests.** `test_gateway.py`, whose four tests failed before the fix, and `ApiGuideTest`. The script that showed it holds: the log had 1,501 orders before and after the power loss (one run).

**Cost.** An order of the example waits up to 5 ms and one sync.
