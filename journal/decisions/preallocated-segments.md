# Segments over preallocated zeros

## Problem

With [one round](one-round.md), the archive's own write became the largest part of a message's latency. Syncing an append writes the data and then the inode.

## Options

A C program with three writers on one ext4 disk without a journal, 60 KB each every 1.5 ms. The time is from a slot's arrival to its sync, in ms, for three rounds on a machine whose other cores were busy.

| Option | p50 | p99 |
| --- | --- | --- |
| Append | 1.69, 3.06, 1.52 | 6.3, 10.3, 6.8 |
| Append, with 80% of the bytes written and started 0.6 ms earlier | 1.16, 1.22, 1.66 | 3.3, 4.2, 6.6 |
| Overwrite, if the zeros cost nothing | 0.65, 0.89, 0.92 | 3.0, 3.4, 5.2 |
| **Overwrite, while another thread writes the next segment's zeros** | 0.66, 0.79, 1.38 | 2.1, 3.3, 7.2 |
| The same, with the early write | 1.12, 0.62, 1.67 | 7.1, 3.1, 7.1 |

In an earlier run with four writers of 48 KB, an append took 0.75 ms, `fallocate` 0.73, a direct append 0.75, an overwrite 0.48 and a direct overwrite 0.48.

The design was to write blocks as they arrive. On top of the overwrite that gained nothing that I could measure, and it would have put blocks of undecided slots into the files, so it is not built.
Reusing old segments would avoid the zeros, but they are history, and none is free until the history has reached its limit.

In the product, on an idle machine, the gain is smaller than the table suggests: 0.2 to 0.4 ms of the sync stage's median, and 1.1 to 1.5 ms of its p99 ([figures](one-round.md#measurements)).
In one of three rounds the total median did not change.

## The zeros must not cost throughput

They double the bytes. So they are written in 64 steps, for at most a fifth of the time, and not while the archive has a backlog of 1 MiB. A disk that cannot keep up has such a backlog, and then only appends.
That is reasoned: I did not measure the highest rate with and without them.

## What append-only files had given for free

| Property | With zeros after the records |
| --- | --- |
| A reader sees a stable prefix | It can find zeros, and then a sync marker that was written meanwhile, which proves corruption. It now reads the record again after it has found the marker |
| `O_APPEND` keeps a write from hiding a truncation | An overwrite of the last byte would restore the size. The writer always stays before the last byte, and adds zeros with `O_APPEND` first |
| A backup can copy a linked segment while it grows | The copy could get zeros before later records. The writer checks for links before each batch, and continues in a copy. Ending the segment instead would have made the manual's check for a missing segment fail every time |
| Bytes after the last record are a torn write | Zeros at the end are not reported. Zeros before a sync marker are damage, as before |

A reader at the end of the last segment scans up to 64 MiB of zeros for a marker. That keeps the check strict, and costs time in each poll of `archive read`.

The first version had steps of at least 16 KiB, and tripled the size of an archive with segments of 8 KiB. Segments under 64 KiB are now appended.

## The durable mark

With one round, a slot becomes durable between two batches, so the idle archive's [mark](durable-marks.md) became a disk task of its own after almost every slot, and the next batch could wait for it.
It now waits until there has been no batch for 20 ms. A crash in that time leaves the last batch unconfirmed until the restart.
