# A slow host with a full directory throttled the group

**Found by** a model-run test of the fix of [H40](H40-stopped-follower-fills-memory.md). With that host's link at 8 Mbit/s, the others delivered 468 of 1,500 messages/s, and it stayed in the view.

**Cause.** The leader stops waiting for a node that lags by 3 s, but its limit on the ordering kept the lag below that.

**Fix.** `LogSpaceMonitor` also sums the time in which a node lags by over 500 ms, less half of the other time, and stops waiting at 3 s. In one run of the script, the host was evicted
after 11 s, and the others returned to the full rate.

**No test.** A simulated host that got blocks for 100 ms in each second was evicted without the fix too, so that test was not kept.
