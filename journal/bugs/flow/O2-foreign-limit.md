# A slow member was evicted by another host's limit

**Found by** model-run tests of the nodes and of stress.

**How it showed.** A member with 2 GiB of retention was evicted at 9 to 30 MB, because another host had a small shared memory, or after a burst of
blank messages. Such messages also shrank the window to one message.

**Cause.** Each node converted its shared memory into compressed bytes with its recent compression ratio. The leader applied the minimum of
these to every backlog, and to a window that counts uncompressed bytes.

**Fix.** Nothing is converted any more. A backlog counts against its own member's limits, each in its own unit. Only a lagging node is
judged by the others' limits, in proportion to its share of the slots that they retain. See [the account](../shared-memory/H4-pinned-shared-memory.md).

**Tests.** `RetainedMemoryTest.limitOfAnotherHostDoesNotEvictASlowApplication` and `compressibleMessagesKeepTheWindow`.

**Cost.** 16 bytes more in each member's report.
