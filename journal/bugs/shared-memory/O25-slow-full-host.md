# A slow host with a full directory throttled the group

**Found by** a model-run test of the fix of [H40](H40-stopped-follower-fills-memory.md). With that host's link at 8 Mbit/s, the others delivered 468 of 1,500 messages/s, and it stayed in the view.

**Cause.** The leader stops waiting for a node that lags by 3 s, but its limit on the ordering kept the lag below that.

**Fix.** `LogSpaceMonitor` also sums the time in which a node lags by over 500 ms, less half of the other time, and stops waiting at 3 s. In one run of the script, the host was evicted
after 11 s, and the others returned to the full rate.

**Test.** `SlowFullHostTest`. Without the sum, its first case delivers 39 of 150 messages/s. A first attempt gave a host blocks for 100 ms in each second, and that host was evicted
without the fix too. The free memory must last for less than 3 s on the link, which needs messages that compress well.

## A small directory that is not full

With 128 MiB, the limit made the lag a sawtooth between 0 and 1.2 s. Half of it was below 500 ms, so the others waited for 11 s. A node is now late from one stall timeout, 240 ms,
and they wait for 4 s. The test's second case fails with 500 ms.

**Wrong guess.** That flow control waited for the node's retention. Summing that time in `LagPolicy` changed nothing, and was dropped.

A link that is slow before the load starts held the group at its rate with any amount of memory. That is [O31](../flow/O31-slow-link-stays-a-writer.md).
