# A thousand members on the new message path

## The questions

One machine cannot answer these: it cannot run 1,000 JVMs, and the simulator charges nothing for a handshake or for executing a slot.

1. Do the relays carry the pipelined slots, the durable point and the credits?
2. Can a coordinator serve 250 nodes and 1,000 members, through swaps of all three modules and the loss of the leader's host in a swap?

Relays begin at 41 nodes, but the leader sends decisions to the archives itself up to 128. 250 two-core machines of four members use the whole relayed path, with no more than two members on a core.

## The simulator

`LargeGroupTest` with 1,000 nodes, at 2aba8c03, formed in 5.3 s, swapped the three modules in 0.17, 0.17 and 0.32 s, and removed a crashed leader in 2.1 s, with and without an archive.
A random seed with 1,000 members and disks did not finish in ten minutes and 24 GB.

## The machines

Commit 2aba8c03, `scenarios/machines_1000.json`: 50,000 FIX messages/s of 395 B that compressed 2.9 times, with TLS and seven archives. That is 7 MB/s for each node, a seventh of what a bare relay
carried on [1,000 such machines](separate-machines.md). The relay was not run on this set. The median machine lost 9% of its CPU time to the hypervisor, a tenth lost over 32%, and the worst 57%. Each column is one run.

Two earlier starts failed before the load. Our own file server had taken a member's port. Then six machines needed over 90 s for the warm-up of their four members, and their runners gave up. That timeout is now five minutes.

| | With a swap to `mesh` | With a swap to `grid` |
| --- | --- | --- |
| Formation, with the wait for the slowest warm-up | 61 s | 81 s |
| p50 on the first host before the swaps, seconds 14 to 19 | 113 to 162 ms | 187 to 352 ms |
| Swaps of the order, the multicast, the detector and the order | 1.7, 2.1 and 31.6 s; the fourth was rejected, so the leader's host was not stopped | 2.9, 3.2, 3.1 and 2.5 s |
| The leader's host falls silent in the last swap | | Removed in 4.0 s on the first host |
| 50 members fall silent | **Removed in 6.0 s,** behind the backlog | Removed in 3.7 to 4.9 s on the first host |
| Delivered from second 10 on | 29,500/s | 49,700/s |
| The worst member's p50 and p99 | 10.6 and 39.7 s | 0.42 and 2.4 s |
| Invariants | All but the removal within 5 s | **All,** over 3.3 billion deliveries |
| Running members that were evicted | None | Four, on a machine that lost 45% of its time, and 65% in its worst second |

| With `grid`, ms | p50: half of the hosts | 90% | The last | p99: half | 90% | The last |
| --- | --- | --- | --- | --- | --- | --- |
| Queueing | 25 | 34 | 110 | 147 | 1,552 | 3,827 |
| Multicast | 39 | 56 | 142 | 474 | 2,030 | 2,832 |
| Ordering | 143 | 188 | 301 | 1,186 | 1,673 | 2,818 |
| Vote | 83 | 95 | 139 | 614 | 860 | 1,971 |
| Sync, of which the disk took 7 | 59 | 70 | 80 | 345 | 435 | 649 |
| Delivery | 6 | 15 | 50 | 74 | 183 | 554 |
| All | 401 | 517 | 1,006 | 1,996 | 3,633 | 4,903 |

A typical machine computed on 0.85 of its two cores (protocol 0.45, callbacks 0.19), sent 7,200 packets/s, and was idle for 26%. The kernel and the tunnel took the rest.

## The answers

**The relays carry the path, and a coordinator serves the group, but neither has time to spare on two cores.**

| Finding | Evidence | What follows |
| --- | --- | --- |
| `mesh` stalls 250 nodes | Its 64 writers each need a link to every node, and send each block 249 times. Deliveries stopped for up to 5 s at a time | The scenario asked for the `next` module, which was `grid` when it was written, and is `mesh` now. It names `grid`. The manual already limited `mesh` to 64 nodes, and now states this result |
| Neither the trial nor the probation caught that | A trial sends only probes, and throttled senders make a window inconclusive. The rollback came after 18 s, from the limit on a module's calls | Open, and among the [limits](../../docs/module-comparison.md#limits) of the comparison. We did not let `mesh` use other routes above 64 nodes: a module does not know the feature level, so mixed releases would disagree |
| The leader changed 11 times in 68 s, for one fault | The same seven nodes took turns, with terms from 1 s. Each change left a backlog of 1 to 2 s. We infer that a loaded leader on two cores misses the standbys' probes, whose 60 ms do not grow with the group | Give the coordinators of a large group more than two cores |
| The batch interval stayed at 13.6 ms | It follows the leader's thread and host, while a vote took 83 ms | Not changed. Only these machines could show whether a longer one helps |

We had expected the latency of release 0.1.0, whose median on 1,000 machines was 122 ms. The first seconds of the first run had it. That release delivered before the sync, and had one member on a machine.
