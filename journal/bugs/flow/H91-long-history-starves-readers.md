# With a history of the default size, no lagging reader caught up

**Found by** a model that tested the subscribers and checkpoints of 0.4.0 on real processes.

**How it showed.** With 1,800 history files, a subscriber read 34 MB/s and a member 31 MB/s, beside 42 MB/s of traffic. With 90 files they read 113 and 57 MB/s.

**Cause.** Every question about an archive listed, sorted and parsed the whole directory, and a batch asked several for each archive.

**Fix.** `IndexedDisk` keeps the sorted names in memory, and `SegmentIndex` searches them. [The decision](../../decisions/directory-index.md) has the options and the times.

**The same mistake elsewhere.**

| Work | Before | Now |
| --- | --- | --- |
| Trimming, each second and after each snapshot | Listed the directory twice, and sorted the history | Applies the changes since its last call |
| Retiring segments, the search for a gap to copy, the export of a segment, deleting jars and markers | Listed the directory, up to once for each archive | Use the index |
| A reader that passes into a history segment, also in `archive read` | Listed the directory, so a whole read was quadratic | Uses the index |
| A request beyond the end of an archive | Read that archive's last segment each time | Leaves a bookmark |
| Each segment that a restart copies | Listed the directory several times for each archive, and opened every history file | Visits one name of each archive |

The replicated state was read for the same mistake, and has bounds: 2,048 departures, 32 generations, and 512 changes in the swap history. `status` reads no directory.

**Tests.** `LongHistoryTest` counts the names listed and the files opened, beside 100 and 5,000 history files. Both cases fail without the fix.

| Case | Before | Now |
| --- | --- | --- |
| 11 s of archiving, and a subscriber's catch-up | 460,288 and 10,604,660 | 28,161 and 33,229 |
| A restart that copies about 20 segments | 283,783 and 29,939,840 | 8,748 and 46,464 |

The finder's script passes with each reader. These are single runs on four CPUs of a busy machine, beside 42 MB/s of traffic.

| Reader | About 160 files | About 5,400 files |
| --- | --- | --- |
| Subscriber | 90 MB/s, current after 2.5 s | 93 MB/s, 2.3 s |
| Member | 129 MB/s, 4.0 s | 143 MB/s, 3.6 s |
| Checkpoint | 72 MB/s, 15.8 s | 100 MB/s, 8.6 s |

Archive seed 7002262, whose restart took 510 s of CPU time, now passes in 6.4 s. Its schedule may have changed since.

`IndexedDiskTest` covers the changes of other programs.

**What still grows.** A start reads all names, and the size of each history file. Each verification pass lists the directory once, and the ages are saved every ten minutes.
A reader's first batch visits the later archives of its generation, at about 40 µs each. The copies of one restart visit each other's names, which is quadratic in their number.
