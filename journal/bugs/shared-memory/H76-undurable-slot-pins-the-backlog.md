# A slot that is not durable pins a full node's backlog

**Found by** a model-run test of the fix of [H41](H41-burst-with-full-directory.md): in 4 seeds of a temporary sweep in the simulator, and in one of three runs on real processes.

**How it showed.** In a group with archives, a host's shared memory directory filled while its node retained a backlog for a lagging host. Its members had executed one or two
messages more than they had delivered, and got no further. The node's log had shrunk to 1 MiB, but only 4 of 32 chunks were free. If the majority needed that node, the group stopped.

**Cause.** `LogPins` pinned a waiting slot from the log's floor at its execution, which was the start of the backlog. The node learns that a slot is durable
from sync reports in later slots. Those did not fit, and the unloading freed nothing while the pins lasted.

**Fix.** The pin starts at the lowest block of the waiting slots, or at the current floor if that is lower. Each slot's record already lists the positions of its blocks, so no format changes.

**Tests.** `FullNodeDurabilityTest.undurableSlotsDoNotPinTheBlocksOfEarlierSlots` and the 4 seeds failed before the fix, and pass with it. Also passing are 150 seeds of that sweep with archives, and
130 ordinary seeds with 2 to 4 members per host, whose checker compares every payload.
On real processes, the script stopped the group in three of three further runs without the fix, and in none of three with it.

**Limit.** The undurable slots still pin their own blocks. If those and a decided next slot together exceed a full node's log, the node waits for free space in its directory.
Scripted attempts with up to 16 MiB of undurable slots did not reach that, but a burst during a pause does: [H78](H78-undurable-slots-fill-a-full-node.md) is open.

**Cost.** Each member reads a slot's table of block positions twice. This was not measured.
