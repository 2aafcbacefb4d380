# A leave got a lagging node evicted

**Found by** a model-run test of the nodes.

**How it showed.** A node was catching up with 35 MB on a link of 1 MB/s. Another member left. The node kept receiving blocks, executed none for 10 s, and was evicted.

**Cause.** The blocks that the leaver had queued as a relay were lost. Their repairs share one FIFO connection with the rest of the backlog, and `LagPolicy`
knew only consumption as progress.

**Fix.** While a node executes nothing and its application waits for it, growth of its retained blocks is progress. That credit ends at the size of the node's lag
at its last executed slot, which is what can be queued before the repair. Without that bound, a stuck node on a healthy link would stay for as long as anybody sends.

**Not chosen.** Repairs on the control connection: a window of 1 MiB would delay the heartbeats of such a link by a second. A priority within the bulk queue
would not help a block that a reroute has already queued last.

**Cost.** The node's application still waits until the backlog has arrived, and then gets it at once.

**Test.** `LaggingNodeTest.laggingNodeWaitsForARepairBehindItsBacklog`.
