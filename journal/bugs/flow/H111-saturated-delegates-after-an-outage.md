# H111: every delegate was saturated for ten seconds after a heal

**Found by** a model that ran the fixes of [H90](H90-collapse-after-an-outage.md) on 40 machines. After an even partition of 8 s, the group delivered under 20,000 of 300,000 messages/s for 10 s.
The links were idle, and every delegate's protocol thread was busy. A second run repeated that, with a flight recording.

| Cause | Share of the protocol thread | Fix |
| --- | --- | --- |
| After each slot, the delegate tested every unresolved block against a list of the open ones | 77 to 84% on six hosts | A set |
| The outbox sent a batch every few milliseconds throughout the outage, with one or two messages in each run. After the heal, all of them waited for their lost predecessors, and each slot saved the list | 8 to 12%, and the length of both lists | A batch every 150 ms once no slot has been executed or released for a second. The next slot still sends one at once |

**Test.** `OutageTest.stalledLogGetsFewBlocks` counts 753 blocks in a second of the outage without the second fix, and allows 120. No test shows the first, because it changes only CPU time.

**Why the simulator missed it.** It charges for frames and bytes, and not for the Java between them. Its load also stands for 32 messages with one, so an outage left few runs.

**Wrong guess.** From the symptom, we first suspected that H90's stale credits had survived. The bytes on the links refuted that.

**A first version** started after 240 ms without a slot. That delayed the messages of a lagging node by 150 ms, which `LateSenderTest` found. It also changed the timing of seed 10 of
`ModuleComparisonTest.moduleThatBlocksTheThreadFor50MsIsRefused`, whose trial then stayed undecided for 5 s and passed. That weakness of the trial is independent of the outbox, and is not fixed.

**The same mistake elsewhere.** The other loops of a slot over the open blocks and the unordered batches are linear.
