# An index of the data directory

## Problem

[H91](../bugs/flow/H91-long-history-starves-readers.md): the archive's only metadata are its file names, and every operation listed them all.

## Options

| Option | Result |
| --- | --- |
| Cache the listing in the exporter | Rejected on paper. Trimming, the backfill, `archive read` and the restart have the same cost, and the cache would not see the member's own changes |
| A subdirectory for the history, or a manifest | Rejected on paper. Both change the stored format, and a manifest can contradict the files |
| Cache `Disk.listFiles` itself | Rejected on paper. The founding authorization, the markers and a restart's inventory must see other programs' files at once, and a cached list is still linear |
| **`Disk.getIndex` beside `listFiles`** | One object for each member sees all of its own changes. Callers that need the device's answer keep `listFiles`, which also updates the index |

Other programs' changes are found after an indexed file was missing, after a failed change, by any full listing, and after one call for every 16 files. That period needs no clock, and keeps the mean cost of a call constant.
No lock is held during a call to the disk, because a deletion can take long. A listing that overlaps a change is therefore not adopted.

## Results

CPU time in ms of one call on a real directory in tmpfs, with 100 tiny segments in each archive, on a busy machine. Each figure is the mean of 2 s.

| Call | 100 files, before | 5,000, before | 100 | 5,000 | 50,000 |
| --- | --- | --- | --- | --- | --- |
| Export a batch of the newest archive | 2.2 | 495 | 0.32 | 0.27 | 0.28 |
| Export the next batch of the oldest archive | 1.9 | 908 | 0.20 | 0.26 | 0.44 |
| Trim | 0.41 | 31 | 0.03 | 0.05 | 0.05 |

**Wrong guess: only the files matter.** With the index alone, the second row took 0.2, 1.8 and 21 ms, because each batch searched the archives from the newest. A request that continues a bookmark now tries that archive first.
