# L38: a removed node took a stable slot for durable

**Found by** a model that reviewed 0.4.0 by reading. Reproduced in the simulator only.

**Symptom.** A leaver lacks a block, and is removed. All disks then hang, and the others execute a swap. The leaver skips to their snapshot, and its status lists the swap as `COMPLETED`,
although no disk has it. Sends and departures in such a gap pass the same gate, so a power loss could undo an `Accepted` or a final `resolve`.

**Cause.** A slot is also stable once every *current* node has executed it, "because none will skip it". A removed node can. `SkipModule` published `Durable` for every snapshot that it installed.

**Fix.** A skip no longer makes anything durable. The snapshot brings its source's durable point, and the gap waits in the `DurabilityGate` like that of an overrun member.
A snapshot with the node's own removal ends the node, so it is kept until a removal notice or a later source covers it. `DurabilityModule` is now the only writer of `Durable`.
The new component is skipped by 0.4.0 and reads as 0 from it, so upgraded members are protected at level 2.

**What failed.** The review suggested that a source offers a node outside its roster only durable snapshots. That is not enough: a source that has not executed the removal
already knows the stable slot of a later checkpoint. It also starves a leaver beside slow disks, where the offered snapshot is always ahead of the durable point.

**Cost.** A leaver that has skipped waits for the disks. If they hang for 5 s, it ends as `EVICTED`, with the index that it reached.

**Tests.** `SkipTest.leaverTakesNoStableSlotForDurable`. In `model/skip.pml`, removed nodes took no step, which hid this; `BUG_STABLE_IS_DURABLE` now violates `skipIsDurable`.
