# Slow nodes become leaves

The leader's own test and the sole accuser's rule below have been replaced by [response times](response-times.md). The timeout's estimator now applies only while senders are throttled.

## Problem

Every node writes or relays, so one slow host set the pace of all. [In the simulator](simulator-costs.md), the first demotion came 9 s after a link was capped,
and each demotion restarted the multicast module. All figures here are single deterministic runs of the cost model: 20 hosts of one member, 300,000 messages/s, no archive,
unless stated. "Wait" is the age of the oldest unaccepted message of any healthy sender, sampled every 10 ms; it is 12 ms without a fault.

## Design

- **The test.** A decision shows that a majority holds a slot. One timeout later, whoever sent a node that slot checks whether the node holds it in half of the lanes.
  A vote is the report, so a node that keeps up sends nothing more. The alternative, each node's position in each lane at the leader, was rejected on paper: 8,000 numbers per slot at 1,000 nodes.
- **A slow parent.** A node that is late in few lanes names the node that it waits for. Two such reports make that one a leaf, which covers a slow uplink.
- **The list has its own message** on the routes of the slots. Inside a proposal it would wait for the window, which is full exactly when a slow node stalls the log. It is a lease, so an empty list needs no retransmission.
- **A block carries the roles** under which its route started. A version number would be smaller, but a block can overtake the list that defines it.
- **The leader keeps cutting a leaf's lane,** and multicasts those blocks itself. A module of SPI 1 knows no leaves, and would never deliver again if its writer's lane were not cut.
- **The leader's own test.** It cuts only what it holds, so it never looks late. The standbys time how long it needs to hold their blocks, and it resigns if both keep finding it late.

## What each part gains

| One writer is slow | Link at 10%: rate, longest wait | Stopped for 1 s: longest wait |
| --- | --- | --- |
| Everything | 298,000/s, 37 ms | 43 ms |
| No leaves | 155,000/s, 1,926 ms | 55 ms |
| Senders do not resend to a new writer | 299,000/s, 100 ms | 60 ms |
| Writers and the leader do not reroute blocks | 298,000/s, 33 ms | 43 ms |

Repair and the senders' timeout already covered a stopped node. Rerouting gains nothing at this size, because a neighbor has every block.
It stays for the top relay of a large tree, behind which nobody has it; that case was not measured.

With 3 hosts of 10 members and one link at 28 MB/s, the other two deliver 299,000 to 310,000/s, and no block is repaired. Before, they delivered nothing for most of 20 s.
If the capped host leads, the first second has 219,000/s and the longest wait is 389 ms. At first the rate still sank to 245,000/s within 6 s, because the capped host's own
senders saw their acceptances late and ran out of credit; [flow control](flow-control.md) now allows for that.

## Wrong guesses

**A timeout that follows the mean time to a decision.** The relays had used one. But a slow node raises that mean, and so hides. The timeout now follows the shortest recent time.

| Fault | Mean time, with an archive (27 ms without a fault) | Shortest time |
| --- | --- | --- |
| Two nodes run 4 ms in every 20 | First leaf after 3 s; median wait 96 to 122 ms | Leaves at once; 12 to 14 ms |
| A link has 1.05 times the load | Leaves in the second second; longest wait 391 ms | 40 ms; that node relays little in this run, and was no leaf |
| The leader has half a link, in a burst | Never replaced; 390,000/s | Replaced within 1 s; up to 777,000/s |

**A third of the nodes, also in an overload.** At saturation healthy nodes drift 30 to 60 ms apart, and each leaf moves its upload to the others. Twelve hosts fell from 800,000/s to 280,000/s and
then 600,000/s when four became leaves. Over that run the mean was 590,000/s. A budget of a tenth while senders are throttled gave 680,000/s, and 75 ms more timeout gave 785,000/s.
Both are in, with 50 ms. A whole target delay would be wrong: a node that limits the group is late by exactly that much.

**The leader adds up the standbys' complaints.** Its clock omits its own pauses, so a leader that ran 100 ms in every 200 was never replaced, and the median wait was 65 ms.
Probes that followed slots missed the pauses too. The standbys now keep the meter, and probe when blocks arrive: 12 ms.

**Silence means slowness.** With 1,000 nodes, the removal of one relay changed the links of dozens of others. Its subtree lacked a block of the old epoch, could not
answer in the new one, and so became leaves. A node that has not been heard in a new round now gets 240 ms.

**Subscribers run in the order of installation.** They do not, so senders resent their runs before the module knew the leaf, to the same writer. Only a latency test showed it.

## Swaps

A swap waited for every voter. The leader now approves for a minority 500 ms after the majority, in each phase. In the trial it does so only if some node is slow,
because otherwise a minority without probe blocks shows a faulty module. The trial does not compare the nodes' projected upload.

The audit rolled a module back if most nodes repaired 40% of their blocks, which a lossy network also causes. It now allows for the loss of slots, which travel on fixed routes.
A network fault that cuts only the writers' links can still look like a faulty module.

## On real processes

Single runs of `slow_hosts.json`.

| Run | Result |
| --- | --- |
| 24 members at half the rate, one slow host at a time for 7 s, on 16 shared cores | Every invariant, swap, eviction and stall limit held, and the longest gap was 59 ms. The p99 in faults was 130 ms, against a limit of 75 |
| The full file on 32 cores, at commit 5596bb2 | Failed. The others kept their rate beside slow CPUs and capped links, and both swaps completed. But the group collapsed under `grid` once the caps ended, and a host of slow consumers never caught up |

In that grid, leaves in one row of four could more than double the upload of the rest, which probably made those leaves too. A small grid now deals its leaves to the rows: 1.5 instead of 2.2 with a quarter
of 20 nodes. The three slow consumers of a host each fetched their own copy from the archives, which their link could not carry.

Not solved: the median latency is about 40 ms without any fault. A leader that runs 8 ms in every 20 doubles it, but is never 25 ms late, so it stays.
