# O22: a lagging member lost its backlog when the group ended it

**Found by** a model-run test of the clients. A socket client stopped reading for 5 s, and the group restarted. The client then got
`RESTARTED` after index 332, although index 853 was durable. Without shared memory it got every message.

**Cause.** The fix of [H4](H4-pinned-shared-memory.md) dropped every backlog older than 500 ms at a termination, so that a hung callback could not pin
the host's memory. It judged by age, where the danger is size.

**Fix.** The backlog stays if it is within what a running member may keep: an eighth of the shared memory that others leave. Each
hung application therefore takes at most an eighth of the rest. Copying the backlog to the heap was not built: it can be gigabytes.

**What remains.** A terminated member cannot read from the archives, so it cannot deliver past a gap. Its next incarnation gets the effect in a snapshot.

**Test.** `FinalDeliveryTest`.
