# O51: a lagging host received each byte twice

**Found by** a model that tested 0.4.0 on 40 machines. Hosts with 31 and 54% steal time fell over 90 s behind, and rejoined hosts up to 20 s. With applications that stayed 8 s behind, a host received 2.0 bytes for each byte of the stream.

**Causes.** There were four, and only the first was known.

| Cause | Fix |
| --- | --- |
| The log overran members that lagged by 1.5 s, and they fetched from the archives what their node had executed | The delegate writes those blocks to a spool in the temporary directory. In a memory-only group, members ask their own delegate first |
| A starved delegate skipped blocks that it had already received, because it could not decompress them into the log fast enough | It logs them compressed, and other threads decompress them from the spool |
| A pause of 100 ms deposed a starved delegate. The blocks that it had queued were lost, and its successor was cold | A lagging node keeps a paused delegate for 800 ms |
| Every query during a stall got a snapshot, and the node installed each of them in turn, seconds later | It takes a snapshot only from a node that it has asked since its last progress |

[The decision](../../decisions/spool.md) has the options and the numbers.

**Tests.** `SpoolTest`, `CompressedLogTest`, `SkipTest.nodeIgnoresTheAnswersToQueriesFromBeforeItsSkip`, `SpoolStorageTest` and `StuckSpoolReadTest`. Without its fix, the starved node of `CompressedLogTest` skips twice,
the demoted one changes its delegate, the node of `SkipTest` skips three times instead of once, and the memory-only host receives 1.92 bytes per byte.
`SpoolTest.laggingHostReceivesEachByteOnce` replaces the expected failure of `LaggingHostsTest`. That one measured 8 s of a catch-up, which now ends before they begin. The new one counts the whole run, and allows 1.1 instead of 1.25.
Three in four random seeds have a spool.

**Costs.** Up to 2 GiB of the temporary directory while members lag, and a longer takeover on a lagging node. Messages can now reach that directory's device unencrypted, as snapshots in transfer already did.

**What went wrong.**

- We expected the blocks of a skip to be in the sockets, and planned to discard them more precisely. The receive queues held 0 to 4 MB, and the delegate's store 60 to 70.
- The first private nodes had no spool, because `Attachment` creates theirs without the platform. The test of H80 showed that.
- A member that delivered a compressed record itself, as in a shutdown, passed a heap source and a direct target to the decompressor. Only the test of that shutdown reached it.
- The spool used file channels. A model that tested it found that a terminating member's interrupt then waited for a hung write, and kept its healthy data directory locked. It now uses streams, which cost one more copy.
- The same tester found two things that are open. A delegate that leaves or crashes takes up to 32 MiB of unwritten slots with it, which only the archives then have. And if it had a temporary directory of its own, nobody deletes its files.
- An overwritten record passed for a compressed one, so the planted bug of a missing pin went unnoticed. An unknown compression now throws.
- Listing the own delegate first among a memory-only group's sources saved nothing: the reader left it after 445 kB, and did not return.
