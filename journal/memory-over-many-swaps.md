# Memory over 520 swaps

## Problem

`scenarios/swap_soak.json` loads 520 different jars into 12 members at 100,000 messages/s. From swap
50 to swap 520, no member's live heap, native memory or metaspace may grow by more than 10%. Every
run completed all swaps with every invariant. **The limits on heap and native memory are still
missed.**

## Runs

Growth of the worst member. Other work shared the machine in each run, and the hypervisor stole
about 20% of the time when we looked.

| Change | Heap | Native | Metaspace | Threads | Descriptors |
| --- | --- | --- | --- | --- | --- |
| First run | 18.9% | 41.9% | 5.4% | +1 | 0 |
| Unload classes from 38 MiB of metaspace, not 256; shrink an idle send buffer above 256 KiB, not 4 MiB | 20.9% | 21.9% | 5.6% | +1 | 0 |
| Stop [spacing wake-ups](dense-machines.md), which had raised latency and with it the backlog | 8.2% | 13.8% | 5.5% | +1 | 0 |
| Buffer chunks of 2 MiB, not 4 | 11.8% | 14.5% | 5.5% | +1 | 0 |

## What we know

- Retired class loaders are collected: 160 swaps added 148 classes, not thousands.
- The serial collector unloads classes only in a full collection, and the code cache and metaspace
  keep their high-water mark resident. That explains the largest step.
- Over 160 swaps of a 4-member run, the JVM's tracking showed compiled code +4 MB, committed
  metaspace +6 MB and one buffer chunk. The heap gained 0.6 MB of byte arrays and 0.2 MB of weak
  table entries.
- The samples are noisy. In the third run, the change in native memory ranged from -12 MB to +17 MB
  between members. A sample includes the blocks and runs in flight, and the full collection that
  precedes it creates a backlog.
- Smaller chunks were a wrong guess: they changed nothing that we could measure.

## Not yet tried

A collector that unloads classes concurrently; a bounded code cache; a longer run, to see whether the
growth levels off; and finding the owner of the byte arrays.
