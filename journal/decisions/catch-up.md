# History, and catching up from it

## Problem

An archive kept about 2 s of full load, so memory was the only buffer for whoever fell behind. At 300,000 messages/s, a joiner whose
`restore` took over 18 s held 2 GiB, was removed, and tried again. Every node also kept all blocks for the slowest node.

## Keeping history

A restart inspects every archive in a directory, and its proof assumes that superseded ones are gone.

| Option | Consequence |
| --- | --- |
| Keep the segments in place | A restart reads all of a superseded archive, which has no snapshot. Old damage and old gaps enter its decisions. The audit opens every file each second |
| A marker file that names the oldest live archive | Freeing a full disk would first need a write |
| **Rename an obsolete segment** | To a restart and to the audit, that is the deletion that they already handle. The name carries the time, so a copy keeps its age |

Only the last was built. The share is taken of the space that is free or the directory's own, not of the disk's size.
N archives on one disk then settle at 1/(N + 3) of it each, without knowing of each other. An unconditional minimum of 60 s
could fill a shared disk, so the last 60 s may use half instead, which leaves 1/(N + 1) free.

A new archive member copies earlier segments under the name of the archive that they precede. Each archive thus stays one gapless
run, and the existing reader needed no change. It copies the newest first, and stops when its own retention deletes the copy.

## Members

The queue drops its *oldest* slots, because blocks and the node's log are released in order. What remains is a window
that ends at the live position, so the reader never chases the tail of an archive. Dropping exactly to the limit would never let a
gap close, since each fetch lets more slots fall out. It therefore drops a quarter of the limit at once.

The limit was first a quarter of `retentionBytes` before compression, which is 2.7 s of `slow_hosts.json`. In a real run of that
scenario, three slow members of one host each fetched over 900 MB through its 40 MB/s link, and never caught up. An open gap
grows at the live rate, so each member needs more than that rate from the archives. `SlowConsumerHostTest` has these
proportions in the cost model, at 300 messages/s. Single runs:

| Limit | Slow for | Missing messages | The other hosts' highest latency |
| --- | --- | --- | --- |
| A quarter, uncompressed | 5 s | 4,158 after 20 s, and rising | 1,004 ms |
| **Half, compressed** | 5 s | 0 after 6 s, with none fetched | 134 ms |
| The same | 9 s | 4,277 after 22 s, and rising | 984 ms |
| The same, with one chunk in flight instead of eight | 9 s | 4,322 after 22 s, and rising | 851 ms |

The limit now has the eviction's unit. That costs a laggard up to 1 GiB by default, and the instability remains beyond it.
Removing it takes one fetch per host, or a spill to the laggard's own disk. Neither was built. The run below had the first limit.

There is no rule for falling out of the history: such a member consumes nothing, which already evicts.

Three members and a joiner ran as processes on 16 cores, with TLS on loopback and one archive on tmpfs. The load was 300,000
incompressible messages/s of 782 B, or 235 MB/s. The joiner fetched 3 GiB of state, and its `restore` slept for 20 s. One run:

| Phase | Duration | The joiner's messages/s | Its retained blocks | p99 on the archive member, per 4 s |
| --- | --- | --- | --- | --- |
| Before and after | | | | 3 to 6 ms |
| State transfer | 7 s | 0 | 445 MB | 18, 30 ms |
| `restore` | 21 s | 0 | 451 to 477 MB | 3 to 5 ms |
| Reading the archive | 24 s | 577,000 to 670,000 | 466 to 500 MB | 8 to 18 ms |

It joined at its first attempt, with the same hash of all messages, and the group kept its rate. Its resident memory
peaked at 1.3 GB. The transfer adds more than the target of 10 ms. Batches are sequential, so about 500 MB/s is this reader's limit.

## Nodes

| Option | Consequence |
| --- | --- |
| Skip to a peer's execution state, and let each member fetch the gap | Every module on both sides must survive missed states, views and acceptances |
| Peers spill blocks to their own disks | Forty hosts write the full load because one is slow |
| Peers keep the slots, and archives supply the blocks | Built and removed, because it breaks `majority_required` |
| **Peers keep the blocks until the node is evicted** | Each node holds up to three quarters of `retentionBytes` beside a lagging one |

A node votes only when it has all earlier blocks, and the archives are a minority that may crash together. We first let only an
eighth of the voters depend on them, which made a stall rare and not impossible: with one of eight hosts lagging and the three archives
crashed, `CatchUpTest` saw no recovery in 40 s. A laggard may depend on the archives only once it is no voter, and there is no such transition.

## Mistakes

- No lag eviction completed in a group with archives. `PrepareView` changes the state, which cleared the list of removals, which cancelled the view.
- A laggard was nominated as an archive, and held the snapshot turn for 30 s. The other new archives waited, and so copied no
  history before the last old one crashed. A laggard now needs no turn, and is nominated last.
- The first archive starts after slot 1, not slot 0, so the copy looked for an earlier segment forever.
- Random seeds have too little traffic to drop much: 600 of them fetched 1,611 messages. With both limits patched to 2,000 bytes,
  500 seeds fetched 96,907 messages and 466 blocks, with no safety violation. One missed a removal deadline, in a group on one host whose log had stalled.
