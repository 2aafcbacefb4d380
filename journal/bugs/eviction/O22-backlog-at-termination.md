# O22: a lagging member lost its backlog when the group ended it

**Found by** a model-run test of the clients. A socket client stopped reading for 5 s, and the group restarted. The client then got
`RESTARTED` after index 332, although index 853 was durable. Without shared memory it got every message.

**Cause.** The fix of [H4](../shared-memory/H4-pinned-shared-memory.md) dropped every backlog older than 500 ms at a termination, so that a hung callback could not pin
the host's memory. It judged by age, where the danger is size.

**Fix.** The backlog stays if it is within what a running member may keep: an eighth of the shared memory that others leave. Each
hung application therefore takes at most an eighth of the rest.

**A larger backlog.** A model-run review noted that the API promised less than at commit ad1cc13, which never dropped a backlog at a termination. A memory-only member that was evicted for its backlog got 2 of 590 messages.
The backlog is now copied, in its compressed form, into the direct memory that `retentionBytes` reserves, and that a member without shared memory uses for it anyway. That takes one pass at the termination.

**What remains.** A terminated member cannot read from the archives, so it cannot deliver past a gap. Its next incarnation gets the effect in a snapshot. No system can always do that:
the member may be evicted because it is cut off, or because no archive retains its next message, and keeping everything instead is unbounded. Where the archives are reachable, a
member could fetch the gap before it terminates. That was not built: a hung application would then keep its member's address, data directory and pending futures for good.
`evictedMemberDeliversTheBacklogThatItLeftToTheArchives` is the expected failure.

Two smaller changes were rejected on paper:

| Option | Why not |
| --- | --- |
| Drop nothing while a callback runs, as ad1cc13 did | That let one hung callback fill its host's shared memory, which is H4. Between two callbacks, ad1cc13 dropped too, and by its code delivered nothing past that gap at a termination |
| Move a running member's backlog into its own memory, and drop it only at half of `retentionBytes` | The test would pass, but the same gap would open at 1 GiB. Every lagging member of a host would hold that much, where they now share one copy |

**Test.** `FinalDeliveryTest`.

**Since the log has a fixed size,** the copy is gone, and the backlog lasts until the log reuses its memory. See [gaps](../../decisions/gaps.md).
