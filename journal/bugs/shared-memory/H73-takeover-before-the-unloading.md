# A takeover before the unloading stops a full node

**Found by** a model-run test of the fix of [H41](H41-burst-with-full-directory.md), on real processes. Release ae979b0f has the bug too.

**How it showed.** A host retained 36 MiB for a paused host when another file filled its shared memory directory. Its delegate then paused for 160 ms.
The node delivered nothing from then on. After a crash of the third host, five of eight members ran, and the group stopped.

**Cause,** from a trace of `NodeLog` in the simulator. A term starts a new segment. No unreserved chunk was free, so the successor's lay in the reserve, which
`RecoveryLog.relocateSlots` did not use. The old `SLOT` records therefore held the log's start, and the unloading freed nothing.

**Fix.** The copies of slots may use the free reserved chunks, except two: one for the next records of the protocol, and one for a successor's segment.
Blocks still never use the reserve.

**Rejected on paper.** The first candidate let the copies use the whole reserve. Many slots could then exhaust it, and the protocol's next record would end the member.

**Tests.** `FullNodeTakeoverTest.fullNodeFreesItsLogAfterATakeoverBeforeTheUnloading` failed before the fix. `NodeMemoryTest.spareReserveExcludesTwoChunks` covers the limit.
The script that found the bug passed in two of two runs on real processes.

**Limit,** read from the code. Each takeover without a free chunk takes a reserved one. After six of them with no unloading between them, the copies have no spare chunk.
