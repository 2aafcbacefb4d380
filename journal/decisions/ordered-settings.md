# How a setting's command knows that it is done

**Problem.** [W28](../bugs/operations/W28-setting-done-without-ordering.md): a revert exited with 0, and the reverted change took effect afterwards. Only the last option was built; the others were rejected by reading.

| Option | Outcome |
| --- | --- |
| Require the value in the executed and the durable state | Fixes the script. A member in the first second of a partition still answers from an old state |
| `readBarrier()`, then compare | It completes only after the application's callbacks, so a slow application would block `drain` |
| Always order the command, at whatever revision the member has | A paused member applies a request long after its command has ended |
| Refuse if the revision differs from that of the operator's status | Safe, but the status has the durable revision, so the revert beside hung disks would always be refused |
| A barrier that waits for no callback, a named revision, and a retry by the command | Chosen |

The barrier is needed although the revision is named: a stale member could otherwise take an old, equal change for its own.
