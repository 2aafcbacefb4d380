# H100: with slow syncs, read barriers never completed

**Found by** a model that tested 0.4.0's clients, on real processes.

**Symptom.** Syncs take 300 ms under 3,000 messages/s. Sends are accepted within 0.65 s, but a barrier has no answer for as long as the load lasts.

**Cause.** A node held its barriers back while over 250 executed slots were not durable, which it took for hung disks. The leader orders up to 1,000, so a working group can stay above 250.

**Fix.** Beyond 250, a barrier waits only until the durable point has advanced since the node's previous one. Hung disks therefore get one more barrier from each node, and slow ones one for each sync.

**Test.** `ReadBarrierTest.barrierPassesWhileEachSyncTakesHundredsOfSlots`.
