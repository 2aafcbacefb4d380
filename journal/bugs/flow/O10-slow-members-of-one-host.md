# Several slow members of one host never caught up

**Found by** a run of `slow_hosts.json`; see [catch-up](../../decisions/catch-up.md). `SlowConsumerHostTest.hostCatchesUpFromTheArchives` reproduced it.

**Cause.** An open gap grows at the live rate, and each member fetched its own copy. Three members needed four times the load on their link.

**Fix.** The delegate's status names the node's members that have dropped slots. If there are several, they ask the first, whose `HistoryProxy` fetches one batch at
a time and caches the last ones. It serves the lowest position first, and briefly keeps the link for that reader's next request, so scattered readers converge. A reader that
has waited for 2 s fetches one small batch itself, because a member that consumes nothing is evicted.

That alone did not pass. Single runs of the test, whose limit is 300 missing messages after 15 s:

| Change | Missing messages |
| --- | --- |
| The proxy | 2,715, and rising |
| Also two chunks in flight instead of eight (not kept) | Still failed |
| The proxy, and no change of the source only because a doubled batch took over 500 ms | 1,885 |
| Also compression of every exported block | Passes |

**A wrong premise.** The test said that its load was 5 MB/s. The counters showed 6.3, and as much in the archive, so even one copy filled 94% of the link. Half of its payloads are
zeros, but `CompressionPolicy` skips blocks after an incompressible one.

**Tests.** That case, and `membersAtDifferentPositionsCatchUpWhileTheirProxyPauses`. The first version of the latter flipped with unrelated changes. All its links had 2.7 MB/s, which
congested the healthy hosts too. With only the laggards' link at that rate, two of six seeds still missed its 30 s: one copy filled 93% of it. That link now has 3.6 MB/s. The test then passed without the proxy, so the applications are slow for 5 s longer.
It passes on six seeds, and fails on all six without the proxy.

The first version varied because the load and one fetched copy left 0.2 MB/s, with which its backlog needs about 27 of the 30 s. In six seeds, the archives' full uplinks also caused 27 to 42 leaves and 1,200 to 1,800
duplicate blocks, about 0.14 MB/s for each host. One seed caught up in time. That version runs as the expected failure `membersAtDifferentPositionsCatchUpOnNearlyFullLinks`.

**Rejected on paper.** Spilling the backlog to a file needs no link. But every laggard would write the full load to a temporary directory, which may be memory or an archive's disk.

**Cost.** A proxy holds up to 16 MiB and one more batch. An archive tries to compress each block that it serves. A link without room for one more copy still cannot catch up.
