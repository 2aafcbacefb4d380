# A host behind one delayed link kept the only leaf

**Found by** a model-run test of the fix of [O31](O31-slow-link-stays-a-writer.md), in 3 of 10 runs on real processes. It is a regression of that fix.

**How it showed.** One of five hosts had one link with 150 ms of delay, and became the leaf. Another host then became slow, stayed a writer, and throttled all senders for 5 to 7 s.

**Cause.** A sole accuser is blamed while the senders are throttled, and each further accusation renewed its leaf. The slow host kept the senders throttled, so the leaf never counted as on time.

**Fix.** Sole accusations no longer protect a leaf from a node that is late itself or has several accusers. The leaf keeps its first 240 ms, so that a node with a really slow link
can fall behind in all lanes, and two candidates do not alternate with every report.

In one simulator run with 600 messages/s and a backlog, the first two seconds beside the slow host had 520 and 541 messages. With the fix, before the 240 ms were added, they had 669 and 699,
exactly as with the rule of O31 switched off. The real processes were not run again.

**Wrong guess.** That any delayed link reproduces it. With a delay in both directions the two ends accuse each other, which excuses both. If the slow host stalls the log for 240 ms, the leaf counts as on time.

**Limit.** A node counts as late itself once it lacks a block that is 64 slots old, which a delayed link can also cause. It then keeps the leaf, as it did before O31.
Five hosts have one leaf, so two late ones still lower the rate.

**Tests.** Two cases of `LeafTableTest` and one of the three seeds of `DelayedLinkLeafTest` fail without the fix. The simulator's network can now delay a single link.
