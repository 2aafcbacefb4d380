# Emulating the network of a scenario

## Problem

Scenarios need delay, jitter, loss, partitions and silent kills that act on packets, below the product. The
development kernel has no netem. A silent kill is often triggered by a swap's first activation, so it must take
effect within about a millisecond, or the swap is over before the fault lands.

## Options

| Option | Assessment |
| --- | --- |
| A TCP proxy per link | Rejected unbuilt. It cannot lose a packet, so TCP's retransmission timeouts never occur. |
| veth pairs and nftables for loss and partitions, plus a TUN forwarder for delay | The first plan, not built. It forwards in the kernel when there is no delay, but needs two mechanisms and a package that the base image lacks, starts a process for each fault, and leaves named namespaces behind after SIGKILL. |
| One TUN device per member, and everything in the forwarder | Chosen. A fault is one volatile write. |

Each forwarder thread calls `unshare(CLONE_NEWNET)` and opens its device there. Members enter that thread's
namespace with `nsenter`. The namespaces have no names, so there is nothing to clean up. There is one per member,
not per host, because outgoing connections have ephemeral ports: only an address identifies a member's packets.

## Verifying the emulator

32-core virtual machine, single runs, with other jobs running. Delay and loss are of 10,000 UDP packets, from
`send` in one namespace to the return of `recv` in another.

| Setting | Loss | p1 | p50 | p99 | One TCP flow |
| --- | --- | --- | --- | --- | --- |
| None | 0% | 0.11 ms | 0.16 ms | 0.35 ms | 682 MB/s |
| 0.3 ± 0.2 ms, 0.05% | 0.05% | 0.23 ms | 0.47 ms | 0.76 ms | 759 MB/s |
| 5 ± 1 ms, 2% | 2.25% | 4.34 ms | 5.41 ms | 6.30 ms | 113 MB/s |

The floor of 0.16 ms includes the probe's own system calls and two thread wake-ups. It is not subtracted, so the
emulated network is slightly worse than its setting.

Capacity: 32 namespaces in a ring, one TCP flow each, 64 KB writes, for 5 s. The load average from other jobs was
16 at the start. Latency is of a whole write, on the worst flow.

| Setting | Offered | Carried | p50 | p99 | Forwarder cores |
| --- | --- | --- | --- | --- | --- |
| None | 32 × 45 MB/s | 1,486 MB/s | 3.5 ms | 155 ms | 3.8 |
| None | Saturated | 4,355 MB/s | 22 ms | 200 ms | 5.5 |
| 0.3 ± 0.2 ms, 0.05% | 32 × 45 MB/s | 1,446 MB/s | 1.5 ms | 59 ms | 6.1 |
| 0.3 ± 0.2 ms, 0.05% | Saturated | 5,185 MB/s | 19 ms | 102 ms | 11.9 |

`faults_at_peak.json` needs about 32 × 45 MB/s, so there is threefold headroom, at the price of a fifth of the
machine. The p99 values are high even without loss. The probes were Python processes on a busy machine, and this
run does not separate their scheduling delays from the forwarder's.

Without delay or loss the devices use segmentation offload. The guess was that this would multiply capacity. It cut
the forwarder's CPU time by 38% at equal load, and carried no more at saturation.

## Choices that shape the results

- Jitter keeps the order of packets on one path, as queues do. Reordering is not emulated.
- The MTU is 9,000 bytes. At 1,500 there would be six times as many packets to forward, and to lose.
- On several machines the runner leaves the real network alone, so a silent kill is SIGSTOP.
