# Hosts do not catch up after a capped link

**Found by** the first run of `slow_hosts.json` that reached a verdict. An earlier one was stopped after 310 s. This one took about 300 s in all, of which 185 are the load, so we take that for a timeout that was too short.

The run was reduced: commit 2aba8c03, 24 members on twelve hosts, 50,000 FIX messages/s of 395 B that compressed 2.6 times, and links of 20 MB/s that were capped at 4.
It had 16 cores of a busy machine with 10% steal time, and ran once. Every invariant held, both swaps committed in 0.9 s, and nobody was evicted.

| Seconds | Fault | Result |
| --- | --- | --- |
| 20 to 35 | Two hosts have 20% of their CPU time | The full rate, but a stall of 1.4 s. They caught up after about 15 s |
| 50 to 65 | The leader's host has 40% | The full rate, and at most 106 ms |
| 80 to 95 | Two links are capped, and the group swaps to `mesh` | The others' highest latency was 222 ms. **The lag of those hosts stayed between 15 and 31 s until the load ended** |
| 150 to 165 | Two hosts have 5% of their CPU time, one of which still lagged | The rate fell to between 15,000 and 52,000/s until the end. One member refused 194 sends, and one had a gap of 5.4 s |

So the file's limits on refusals, gaps, latency and recovery are missed.

One lagging member fetched 4.8 million messages from the history in about 110 s, which is the live rate, while its link had space for 1.6 times that.
Its node did not skip between about seconds 100 and 160. We suspected the sources' uplinks, which also relay under `mesh`. Slow consumers on two more hosts read from second 115 on.

A first attempt in the simulator did not show it: with two of twelve links capped for 15 s and a swap to `grid`, no host was demoted 10 s after the fault. We did not record the applications' lag there.

## The cause in the simulator

These runs have a quarter of the rate: six hosts of two members, three archives, an incompressible stream of 1.9 MB/s, and links of 2.63 times that, which are capped to a fifth for 10 s.
The batches have 512 KiB. The rates are those after the cap, as multiples of the stream.

| Lagging hosts | Runs | Each host's fetch rate | Its lag |
| --- | --- | --- | --- |
| One | Three with 25 messages/s, and one with 100 of a quarter of the size | 1.15, and 1.3 | Falls by 0.15 and 0.3 s per second |
| Two, on different archives | One each with `mesh` and `striped-tree` | 1.0 to 1.07 | Stays |
| Two, on the same archive | The same | 0.68, while two archives are idle | Rises by 0.32 s per second |

So it needs no `mesh`. It needs a lag beyond the host's memory: with the full log of 256 MiB, the hosts only had to fetch what they had skipped, and were current 20 to 35 s after the cap.
The real stream filled that log in 13 s, so we reduced it to 12 MiB. Two effects add up:

- **A limit.** A saturated archive sent 1.35 copies beside its part of the live traffic. A reader with its own archive got 75 to 80% of that. By the code, that is because it requests the next batch only when the last one is complete.
  A catch-up at 1.3 times the stream therefore needs 1.3 / 0.8 + 1.3 = 2.9 times the stream. [The manual](../../../docs/archive.md#reading-the-history) had promised one at any capacity above two copies, and now states this limit.
- **A defect, O48.** Two hosts select the same archive by their ids, and stay there. `HistoryReader` changes its source only after a batch of over 0.5 s, or 1 s if it had just been doubled, and halves the batches until they take less.
  It never compares its rate with the stream's. One archive serves two hosts only with 2 + 1.3 times the stream.

The real run's rate of 1.0 fits the limit, and its lag that doubled fits the defect. Its sources were not recorded, so we cannot tell their shares.

**Test.** `LaggingHostsTest` has links of 2.9 times the stream. Slow applications cause the lag, and lost requests move all readers to one archive. In 8 s, one host gains 2.6 to 2.8 s, and two lose 1.3 to 1.6 s, with each of four seeds.
Two hosts on different archives gained 2 s, in one run. Making one archive a follower, which readers prefer, did not hold them there.

**Fix.** A reader tries other sources while its own limits it, and requests the next batches before the last one is complete. The two hosts now gain 2.5 s in those 8 s, and one host 3.9 s.
Without the trials, the test fails. [The decision](../../decisions/catch-up-pipeline.md) has each change's part, and the costs.
