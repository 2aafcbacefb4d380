# Slow blocks delayed a removal to 8 s

**Found by** restoring `EvictionTest.removesASilentCrashWithin5SecondsWhileBlocksAreSlow`, which 1c31a0d had replaced. A model-run audit of the history had noticed
that the replacement injects another fault. With every block delayed by 1.3 s, two seeds removed a crash after 8.1 and 8.2 s.

**Cause.** A durable view takes four successive slots. Each also carried messages, so each waited for their blocks. 1c31a0d had deleted the rule against
that, because the new window bounds the queues. It does not bound a delay that no queue of ours causes.

**Fix.** `OrderingSuspension`. If a voter has been silent for 1.5 s while slots take over 500 ms plus two round trips, the leader orders only commands.
It resumes when the next epoch is durable, when the node answers, or after 3.5 s. A suspension before every eviction was rejected on paper,
because each crash would then stall a healthy group for half a second.

**Failed attempt.** The first version passed the restored test, but took 8.4 and 8.5 s with the next two seeds. Only the leader measured and suspended. A slow log opens
new rounds, which discarded the sampled slot and changed the leader. Now all coordinators do both, and a stall counts as a slow slot. In 22 runs with delays
of 0.3 to 1.3 s, six of them with a crashed leader, the removal took 2.1 to 4.0 s.

**Cost.** Such a group delivers nothing new until the view.

**Test.** The restored test, now with four seeds. Its original seed failed without the fix.
