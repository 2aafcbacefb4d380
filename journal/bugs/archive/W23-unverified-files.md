# W23: nothing verified a file until it was needed

**Found by** a model-labelled reading. The audit compared only sizes, so an archive with a flipped bit stayed `synced` until a restart needed it.
A data directory on tmpfs was accepted too, although its syncs promise nothing.

## Verification

`FileScrubber` reads 2 to 3 MiB a second on a disk thread, and keeps only a name and an offset between steps. It drops each range from the page cache first; otherwise it would verify memory.
An invalid record counts as damage by the reader's rule, that a later record proves a sync, so a growing or torn segment needs no special case.

| Option | Why not |
| --- | --- |
| Inside the audit of each second | That task times out after 5 s, so a slow disk would fail its archive for reads that nothing needs |
| One pass over all files | 100 GB of history would delay the files that a restart needs by half a day |
| Repair of a file in place | A failed archive already rebuilds itself, and `status` already shows that |

Damaged history is only reported. The copy of history fills gaps before an archive's start, so it would need all earlier files deleted first, and those of earlier generations exist nowhere else.

## Volatile directories

A member refuses tmpfs and ramfs. `allowVolatileDataDirectory` lifts that: it gains a fast directory for tests, is off because a reboot then loses accepted messages, and suits only groups whose messages may be lost.
The warm-up, the demo, scenarios and `cluster up` set it. An environment variable sets it too, because tests start members in dozens of places and in child processes.

**Tests.** `FileScrubberTest`, and `MemberCommandTest.refusesADataDirectoryOnTmpfs`.
