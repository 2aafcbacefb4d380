# A slow socket client is evicted as stalled

**Found by** a model-run test of recent fixes. The bug is open.

**How it showed.** A Python client consumed 150 messages/s of a burst of 15,000 small ones. It was evicted with "it lags by 19181 ms" while it was catching up.

**Cause.** `FrameWriter` frees its queue only after a whole batch of 256 KiB. Below about 26 kB/s, one `onMessage` therefore blocks for over 10 s, and `LagPolicy` sees no progress.

**Fix.** None was tried. Smaller batches would not suffice, because the Python client reads up to 256 KiB at once. The client probably has to report its consumed index.

**Test.** `ClientProgressTest.clientThatReadsPartOfABatchShowsProgress` is an expected failure. It shows the cause in the daemon, and runs no group.
