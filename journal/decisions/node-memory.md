# A node's memory

## Problem

The members of a host vote as one node, so its acceptor state must outlive any one of them. Any member can stop between two
instructions, and resume a minute later as a deposed writer or an evicted reader. The [earlier cache](shared-memory.md) could lose
any entry, which is wrong for a promise. It also opened a file for each segment, which fails once systemd's `RemoveIPC` has run.

## Publishing

| Option | Why not |
| --- | --- |
| One word with the term and the tail | The log's start, the checkpoint and the last segment must change with them. With a segment's index in the word, a 32-bit sequence wraps after two years at 235 MB/s |
| A robust mutex | A stopped holder blocks the takeover |
| **One word with a version and the index of a state buffer** | |

Each member has two buffers, so a takeover needs no allocation, and works on a full file system.

## Reuse

| Option | Why not |
| --- | --- |
| A file per segment, unlinked when a reader is stuck | Needs the directory for as long as the node lives. Each of 50 processes maps and unmaps every file |
| A pin count per segment | A dead member never decrements, and nobody knows its share |
| **One sparse file, and a hazard pointer to a range of positions for each view** | |

A stopped member cannot extend its range, so it pins only what it had, and no timeout is involved. A writer's range also covers
the chunks that it has claimed but not published. Each chunk's tag is a log position, which only grows, so a claim has no ABA problem.

Death has two signals. The robust futex is prompt, but fires when *one* thread of the killed process exits, while another may still
be writing. It therefore only starts takeovers and evictions. Reuse waits for the slot's open file description lock, which also works
between members of one JVM, unlike `FileChannel.lock`.

## Evidence

`model/takeover.pml` checks the head word, pins and claims, one memory access per step, and finds six planted bugs. With two writers
and a reader, the search needs a log of two records (4.6 million states); three records did not finish in 40 s. `NodeStressTest`
stops and kills real processes. The simulator runs the same classes over a heap region, but interleaves only whole handlers.
