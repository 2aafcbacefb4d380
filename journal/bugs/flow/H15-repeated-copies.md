# Large messages were repeated while their copies were queued

**Found by** model-run tests of stress and of the clients' record.

**How it showed.** One message of 1 MB every 10 s on an uplink of 4 Mbit/s queued up to 689 MiB of copies. In the opposite case, runs that were really lost
waited 6 s after their links had returned.

**Cause.** Both the outbox and the block repair guessed from elapsed time whether a copy was queued or lost.

**Fix.** `TransitTracker` asks. A probe follows the copy on the bulk connection, and its answer has the end of the writer's lane. A run is under way until the lane is
ordered up to there, unless the writer ignores pings on the control connection for 1 s. With a large message outstanding, no timeout repeats a run that is under way.
A run that is known not to be under way no longer gets the tenfold timeout. A block is sent to the same node again only after a probe's answer.

**Tests.** `ResendTest.largeMessageIsNotRepeatedWhileItIsQueuedOnASlowLink` counted 16 to 128 copies of one message without the fix, and allows 12.
`runsAreRepeatedSoonAfterAnOutageOfTwoLinks` fails for one of its three seeds without the fix.

**Rejected.** The transport's own queue length misses the megabytes in the kernel and in the network. A timeout that grows with the size needs a link speed, which
is what is unknown.

**Cost.** A lost block of 16 KiB or more takes one more repair attempt if it is requested from the node that sent it. A requester still gets one copy from each source that it asks.

## A leaf repeated the runs of its own lane

A longer status changed the timing of `CongestionTest.overloadRepeatsAlmostNoRuns`, which then counted 59 repeated runs and allows 49. A trace showed two writers that became
leaves, and sent their own lanes' runs to another writer, over the uplink on which their blocks were still queued. The leader multicasts a leaf's blocks anyway,
so the outbox now repeats only the runs that it has sent to another leaf.

## Small blocks

The first fix probed only for blocks of 16 KiB or more. `ResendTest.smallBlockIsNotRepairedAgainWhileItsCopyIsQueued` counted up to 25 copies of one block of 10 kB on one link of 200 kB/s.
A small block is now repeated once without a probe, so that a single loss costs no further attempt, and after that only when a probe has been answered. The test allows two copies.

## Small runs, and resets

In the same test, the outboxes repeated up to 1,000 runs that were still queued. Two attempts failed, in single runs. Requiring a probe from the third repetition on gave 442, because
the first two already repeat every batch. Requiring one for a backlog that is larger than a full run and older than 1 s gave 1,571.

Both asked only about the oldest batch, and then repeated all. So did a replaced connection, although the transport keeps its queue: 20 resets repeated 196 of 200 runs.

**Fix.** A timeout, a reset or dropped runs only mark batches as possibly lost. Each is repeated once a probe shows that its own copy is no longer under way. That replaces the tenfold timeout and
the watch on the writer's lane. For small runs a writer is unreachable after one resend timeout without a pong, so a paused one is still left soon. Up to 16 KiB are repeated at once after a reset,
which `runsThatWereLostWithAConnectionAreRepeatedAtOnce` demands.

**Tests.** `smallRunsAreNotRepeatedWhileTheyAreQueued` (1,000 repetitions without the fix, none with it), `smallRunsOfAnyMemberAreNotRepeatedWhileTheyAreQueued` and
`ReplacedConnectionTest.queuedRunsAreNotRepeatedAfterResets`. The last two allow a few repetitions, because the runs for a new leaf go to another writer on purpose.

**Cost.** A lost small run waits for a probe's round trip, and one for a silent writer waits two timeouts in place of one.

## A regression: one bad link was never bypassed

A model-run test of that fix dropped the large packets from a sender to its writer. The probe waited behind the lost frame on every new connection, and the pings were answered.
A message of 5 kB got no result for 30 s, and its node was evicted. b3c22d47 accepted it within 0.7 s.

**Fix.** After 1 s without progress the outbox probes up to three other nodes. If one answers and the writer does not, its runs take another route. That time then doubles.
Without the comparison, the slow uplink of `smallRunsAreNotRepeatedWhileTheyAreQueued` repeated 708 runs.

**Test.** `runsBypassAWriterWhoseBulkConnectionIsStalled`, which fails without the fix. `LargePacketLossTest` had missed it, because its probes overtake the lost frames.

**Cost.** In one run of each script, such a sender waited 2.3 and 2.1 s. The slow uplinks of the next section then gave 198 repetitions, in one run.

## The runs for a new leaf (open)

On real processes, four members had uplinks of 2 Mbit/s, and the leader sent 60 messages of 10 kB. With two queue lengths, b3c22d47 repeated 2,041 and 586 runs, and this fix 81 and 95.
In two traced runs, every remaining repetition went to another writer because its own had become a leaf. Behind a slow uplink of the leader, healthy writers look late.

Waiting for a probe there too passes `queuedRunsAreNotRepeatedForANewLeaf`, but fails two cases of `LeafTest`: every sender then waits for a silent writer. So that test is marked as expected to fail.

A second attempt waited for the probe only while the writer answers pings. In that test's scenario, on three seeds, it repeated no run in place of 2 to 6. But the other members then waited 501 to 502 ms
for an acceptance in place of 24 to 28 ms, because the first copy is behind the writer's queue of 500 ms. Only a second copy can avoid that wait, so the attempt was dropped.
Not tried: sparing the copy when a probe of other nodes shows that the queue is on the sender's own uplink. That would not pass the test either.
