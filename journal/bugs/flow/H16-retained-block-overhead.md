# Retained blocks filled the heap

**Found by** a model-run stress test, with a heap of 48 MiB.

**How it showed.** With one message of 200 bytes in each block, 12 MB of backlog filled a slow member's heap. A lagging node filled the heaps of the healthy members.

**Cause.** The limits counted a block's bytes, which are in direct memory, but not the 1.5 kB of objects for each block and its slot.

**Fix.** [The account](../shared-memory/H4-pinned-shared-memory.md) has a third column, the estimated heap, limited to half of the JVM's maximum.

**Tests.** `RetainedMemoryTest.slowApplicationDropsItsBacklogBeforeTheHeapIsFull` and `laggingNodeIsEvictedBeforeTheHeapOfAnotherIsFull`.

**Rejected.** Charging the overhead to `retentionBytes` would not help, because its default is twice the default heap.

**What remains.** The estimate does not know what the application, or another member in the same JVM, uses.
