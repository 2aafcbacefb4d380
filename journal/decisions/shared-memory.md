# One copy of each block per host

This cache was later replaced by [the node's log](node-memory.md).

## Problem

400 members on one machine need 400 × 118 MB/s = 47 GB/s. Loopback TCP carries about half of that,
and decompressing each block 400 times would take 45 cores.

## Who may overwrite a block

The hard part is not speed. A member can be stopped inside a callback, be evicted, and resume a minute
later. If its block was overwritten meanwhile, it delivers bytes that nobody sent.

| Option | Why not |
| --- | --- |
| A ring per writer, reused once the group has executed a slot | Executed is not consumed, and an evicted member is no longer counted |
| The same, with a version check after each callback | The application has already seen the bytes |
| Write-once files, freed by the kernel | Safe, but each of 400 processes maps and unmaps 30,000 fresh pages a second. We estimated 3 to 4 cores |
| Reused segments with a pin count (chosen) | |

Only the last was built. A segment is overwritten only at a count of zero. A dead or stopped member
never unpins, so a segment that nobody has written for 10 to 20 s is *evicted*: its file is unlinked,
and its number continues with a new file. Whoever still maps the old one keeps intact bytes. Nothing
depends on the membership, on a shared clock or on a lock, and each step is one compare-and-set.

The rest of the stack sees a cache that may lose any entry. A miss is repaired like a lost frame, and a
full `/dev/shm` sends the block over TCP. Files are written in full before they are mapped, because a
missing page of a sparse file is a SIGBUS.

## How readers learn of a block

The obvious design sends each reader a reference instead of the bytes. That is 1,000 frames a second
for each member, and on a crowded machine a wake-up costs more than reading the block. Readers
therefore get nothing: they look a block up when a slot names it. Only coordinators and the holder of
the turn are told. A trial has no slots, so its readers poll.

Each lane has its own receiver on a host, which spreads the decompression. If one pauses, two members
repair first and share what they get, and the others wait two to five times as long.

## Who can write

Every payload comes from a read-only mapping, the writer's own too, so a stray write crashes only the process that
made it. A writer appends through a second mapping, which it keeps while the file exists: mapping it for each use would cost
1,024 page faults per segment. A read-only `ByteBuffer` would not stop native code, and Netty refuses to wrap one.

## Who shares

`host` is a failure domain, and may be a rack. Containers of one host may have separate `/dev/shm`.
So a member reads a random id from the host's index file, and carries it in its `Peer`. Equal ids prove
shared memory. With all ids different, `host-shared` builds exactly the trees of `striped-tree`, which
is why it can be the default.

## What we did not build

Members of a host still vote one by one. Counting a slot in shared memory as 50 votes would remove
most wake-ups, but promises would have to live there too, inside the safety core. See
[dense machines](dense-machines.md) for what that costs.

## What went wrong

- A trial's store reuses the live block ids with other bytes. Keys therefore have a namespace.
- Counting a repaired and then shared block as routed would hide a broken multicast module from 49 of
  50 members. Repaired blocks have a namespace of their own.
- An archive member that read shared blocks compressed them again, at 0.29 cores per 100,000
  messages/s. The compressed form is now shared too.
