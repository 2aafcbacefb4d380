# Two small wrong answers of the commands

**Found by** a model-run test of the operator's tools.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With two archives among three members, neither was ever safe to stop, so a rolling upgrade could not start | It needed a majority of the set among the *other* archives, which one of two never is | The other one suffices: it has every durable slot, and a leaver waits for its successor's snapshot. That was [wrong for under five members](W13-safe-to-stop-beside-a-failed-disk.md) | See there |
| `evict` on a member that waits to restart exited with 2, "matches no member" | It searched the empty view before it checked the majority | It checks the majority first | `ArchiveCommandsTest` |
