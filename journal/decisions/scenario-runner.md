# The scenario runner

All figures are from a 32-core virtual machine that ran other jobs too. They are single runs unless stated.

## FIX payloads

The target is 200 to 2,000 B, a mean of about 400 B, and a zlib level 1 ratio of about 2.4 on 16 KB. A pool of
ready messages would be cheapest, but a pool small enough for 400 processes repeats within a compressor's window.
So every message is generated, into a reused array, with its own identifiers and times.

| Version | Sizes | Mean | Ratio, 1 sender | Ratio, 16 senders mixed |
| --- | --- | --- | --- | --- |
| 6% allocations | 218 to 1,598 B | 351 B | 2.53 | 2.44 |
| 10% allocations, with longer account lists (kept) | 218 to 1,912 B | 393 B | 2.44 | 2.36 |

A message takes 0.6 to 0.9 µs, a quarter of a core for the whole group at 300,000 messages/s.

## Starting members

A member loads about 5,600 classes and needed 2.5 s to reach its first view.
The JDK's AOT cache holds them loaded and linked. Whole runs of 32 members and 2 s of light load, alternated:

| | CPU time of the run | Formation, at a load average of 100 to 200 |
| --- | --- | --- |
| Without the cache | 216, 187, 213 s | 19.0, 17.4, 35.7 s |
| With it | 116, 137, 137 s | 6.6, 19.9, 15.4 s |

That is about 2.4 CPU-seconds less per member. The wall times mostly show the other jobs.

Training is a run of its own, so groups below 32 members do without.

On two cores the C2 compiler was the largest load. The demo with 3 members and 2,000 messages/s:

| Compiler | Formation | p50 in second 2 | p50 in second 10 | Unplanned leader changes | CPU time |
| --- | --- | --- | --- | --- | --- |
| C1 and C2 | 9.5 s | 1,229 ms | 52 ms | 5 | 66 s |
| C1 only | 6.9 s | 35 ms | 3.5 ms | 0 | 52 s |

The launcher therefore stops at C1 when the load is light and cores are scarce.

The collector's log showed two avoidable pauses: a full collection of 64 ms when class loading reached the metaspace
threshold, and young collections of 10 ms that copied the same 9 MB of startup objects again and again.

## A leak that was not there

The first soak run reported 81% growth of the live heap over 60 swaps (17 to 31 MB), which looked like retained
jars. It was the measurement. The serial collector's full collection may leave 5% of the old generation dead in
place, and reports it as used. With `-XX:MarkSweepDeadRatio=0` the same run grew by 4.7% (12.3 to 12.9 MB), and class
histograms showed a constant number of classes.

Native memory is the resident anonymous memory minus a heap that was touched in full. The JVM's own tracking would
be steadier, but misses what the TLS and compression libraries allocate. The figure includes compiled code and
metaspace.

That leaves two open misses. With 6 members at 20,000 messages/s on an overloaded machine, swaps 50 to 520 grew the
worst live heap by 13% (1.7 MB) and native memory by 34% (42 MB); both limits are 10%. In a run with 4 members and
swaps 50 to 300, the JVM's tracking attributed the growth to compiled code (6 MB), direct buffers (4 MB) and committed
metaspace (4 MB). On the heap it was 0.3 MB of byte arrays and the swap history, which stops at 128 records; there
were 52 more classes after 250 more jars. The first guess was JIT warm-up.

Two runs with 3 members and all 520 swaps point to late class unloading instead:

| Member | Native memory, swap 50 to 520 | Compiled code |
| --- | --- | --- |
| No forced collection between the samples (5 members) | +29 to +41% | 28 to 43 MB (3 measured) |
| A full collection and a trim about every 120 swaps (1 member) | +6% | 26 to 33 MB, flat from swap 275 |

The serial collector unloads classes only in a full collection, and the raised metaspace threshold postpones that.
Retired modules' code probably accumulates until the final sample, and its pages then stay resident. A lower threshold,
or a collector that unloads concurrently, has not been tried. The worst live heap grew by 7% and 11% in these runs.

## `missing_artifact`

A group distributes jars itself, so a member cannot lack one. It can lack a module that the request expects on the
class path. The faulty target is known only when the event fires, and class paths are fixed at startup. Each member
therefore has a private, empty directory on its class path, and the runner registers a working module in all of them
but the target's. The product has no hook for this.

## Several machines

Runners that command each other would be simplest, but are remote execution. Instead every runner evaluates every
event from its own members' reports. The hazard is that a slow machine sees the successor of a killed leader and
kills it too, so targets are selected from the roles of 100 ms earlier.

Members must not stop while another machine is still draining. A fixed wait would add 35 s to every run, so the clock
service also reports when all have finished.

To test the clock, three runners ran in time namespaces whose monotonic clocks were 1,000 s apart. The merged run
passed every invariant with a p99 of 16 ms and a stated error bound of 0.48 ms, and the event that names the leader
and the busiest sender killed exactly two members. This was one physical machine.
