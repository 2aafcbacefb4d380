# H12: correct jars within the documented size exhausted the heap

A model-run test of swaps installed three releases of a jar of 45 MiB (110 MiB expanded), with three modules each. Members exited with an
`OutOfMemoryError`. Six smaller jars swapped well, and then blocked the restart from disk.

## Cause

Each module kept its own expanded copy of the jar on the heap. All loads ran at once, each with several copies of the jar, and a
restart held all jars in a list.

## Fix

| Option | Outcome |
| --- | --- |
| Share the expanded jar, and refuse above a share of the heap | Not built. It refuses documented sizes, and an embedded member does not know what its application needs |
| Read entries from the transfer's spool | Not built. The JDK has random access only for files, and a scan for each resource is too slow |
| Keep 1 MiB of entries, and read the others from an unlinked copy with `ZipFile` | Built |

Concurrent loads now hold at most 64 MiB of jars, and a restart reads its jars one at a time. A member refuses a jar above a sixth of its maximum heap.
Unlike the first option's limit, that bounds one load and not the retained jars, and only heaps below 384 MiB lose a documented size. The rule for this bug was that a swap that does not fit is refused.
That limit is ours, since a load could stream the jar, so it is open as H12: `SmallHeapTest.memberReadsAFileOfTheMaximumJarSize` is an expected failure.

## Test and cost

`JarModuleLoaderTest.keepsLargeResourcesOffTheHeap`. A large jar takes its size once more in the temporary directory, and one
descriptor, until its classes are collected. A restart reads each jar once more.

## The contacted member

It copied a request three times before it could refuse the jar, and ran out of memory. The requests of all open admin connections now share a
sixth of the heap, reserved when a frame's length arrives. A frame that does not fit is read and discarded, and the operator gets a rejection with the cause.
Closing at once would have reset the upload, and the command would have retried until its timeout. `SmallHeapTest` shows it with a real heap.

A model-run test found that the command still retried if an earlier address had refused the connection, and then reported an unknown outcome. Only an attempt that has
connected now counts as a possible submission. A request above the protocol's 128 MiB is rejected with its size, where it threw. `SmallHeapTest` and `AdminProtocolTest` show both.

That was not enough. With `-Xmx256m`, a jar of 37 MiB, just within the limit, still ended each contacted member: the request, the load and the archive
held five copies at once. The server now drops the request when it has submitted it, and a read from the spool takes one copy instead of two.
