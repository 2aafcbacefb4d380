# Hosts do not catch up after a capped link (open)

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

**Cause.** Not known. One lagging member fetched 4.8 million messages from the history in about 110 s, which is the live rate, while its link had space for 1.6 times that.
Its node did not skip between about seconds 100 and 160. We suspect the sources' uplinks, which also relay under `mesh`. Slow consumers on two more hosts read from second 115 on.

The simulator did not show it: with two of twelve links capped for 15 s and a swap to `grid`, no host was demoted 10 s after the fault. We did not record the applications' lag there.
