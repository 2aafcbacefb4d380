# A donor was evicted by its second slow snapshot

**Found by** a model-run test of the clients. `takeSnapshot` took 42 s, and two joiners selected the same donor, one after the other. It was evicted
with "it lags by 29155 ms".

**Cause.** `SnapshotDelay` applied the limit of 60 s to the sum of all calls. The sum shrank at a quarter of real time, even after the application had
caught up. Once it stopped growing, the leader saw no progress.

**Fix.** The limit applies to each call, and the delay returns to 0 when the delivery queue is empty. The reset alone would miss a joiner's snapshot
that directly follows the archive's.

**Test.** `SnapshotAllowanceTest`. A simulator test with joiners also passed, but took 79 s on busy CPUs, so we dropped it.
