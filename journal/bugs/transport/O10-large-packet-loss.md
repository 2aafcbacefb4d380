# A host whose large packets are lost stopped the group, or never got a result

**Found by** a model-run test, as an untried lead. We reproduced it in the simulator, by dropping one member's frames of over 1,400 bytes.

| The member | What showed | Cause | Fix |
| --- | --- | --- | --- |
| Leads | In a group of four, the leader opened over 60 rounds in 40 s. Groups of three and five recovered after 2.9 s | Each round decided only its opening slot, and then cut the lost block again. That decision restarted the standbys' timeouts | A leader whose last round ordered no message waits longer than its standbys |
| Any | Its send had no result after 40 s, and it stayed in the view | Only silence and lag evicted, and it had neither | A node is evicted if the log has advanced for 30 s without its oldest message |

The 30 s are measured in the node's outbox. The leader already knew each member's time without an acceptance, but that also counts waits for credit and for disks.
A node is spared if it lags, if shared memory limits the ordering, or if half of the voters report the same.

**Cost.** A status has one more field. A host whose link needs over 30 s for one message is evicted.

**An idle group.** The first fix counted only slots with messages, so a lone sender stayed pending. Checkpoints now count too. That blamed the sender for a leader
that receives no large frames: `leaderThatReceivesNoLargeFramesCostsNoSenderItsMembership` passed at first, and failed after unrelated changes. So a leader resigns once a stall
has lasted for 15 s of its leadership. If its successor has the same fault, the sender is still evicted. The fault was not run on real sockets.

**Test.** `LargePacketLossTest`. Both cases of the eviction, and `onlySenderOfAnIdleGroupGetsAResult`, failed without the fixes.
