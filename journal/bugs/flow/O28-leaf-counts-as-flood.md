# O28: a slow host aborted the trial of a correct module

**Found by** a model's reading of the fix of [O27](O27-burst-counts-as-flood.md), and shown in the simulator. On real processes, 4 of 6 dry runs were aborted, and none after the fix.

A module sent 2 MB/s to each peer. One of seven members had a round trip of 160 ms, at which a window carries 0.8 MB/s. The dry run was
aborted, although a slow minority must only delay a swap.

**Cause.** The flood rule also ran on a leaf. It also counted the flows to a leaf, so a healthy node aborted if the leaf was its module's only peer.

**Fix.** Both backlog rules count only flows to eligible nodes, and a node that is not eligible does not abort for its own backlog. An echo still
fails between the other nodes, because at most a third are leaves.

**Test.** `TrialBurstTest.backlogToOrFromALeafIsNoFlood`.

**Cost.** A module that floods only a leaf passes its trial. The limit on waiting messages stops it after the commit.
