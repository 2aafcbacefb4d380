# The host as the unit of networking

## Problem

Every member ran the whole protocol. Members of one host [shared blocks](shared-memory.md), but each still received and
executed every slot, voted, probed and reported over its own TLS connections. On a [dense machine](dense-machines.md) that
work, and its wake-ups, grew with the number of members. Membership, majorities and evictions must remain per member.

## Decision

The members of a host form a node. One of them, the delegate, runs the protocol, and the others read its results from
[shared memory](node-memory.md). Any of them can [take over](takeover.md). The rejected options were judged by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Structure | Two service stacks on one thread, joined by a stream of records. A lone member is a node of one | A separate path for followers, which would duplicate delivery, swaps and the archive |
| What modules see | A roster of nodes, each with a weight. Existing jars run unchanged | Members: every module would have to know about hosts |
| A vote | The number of the node's voters that acknowledged the slot in memory | The node's full weight: a delegate would form a majority with dead members. A bit set: 50 bytes for 400 members, and nobody needs the names |
| When to vote | At three quarters of the node, or after 2 ms | At each acknowledgement: a frame per member again |
| The log of a lone member | Not written until a second process attaches. The delegate passes objects to its own member | Always written: an encoding and a copy that nobody reads |
| A joiner's node | The leader names it, and admits the joiner once it reads the log | Discovery in the directory: a dead or partitioned node looks like a live one |
| A node's id | The id of the member that created it | The host's name, which a failed node and its replacement share |
| A follower's majority | A lease in the stream | A flag, which a stopped delegate never clears |
| Swaps | Every member verifies and loads the jar. The delegate runs the trial | Loading at a takeover, which has 250 ms |

`model/node-vote.pml` checks the vote for three placements of five voters (1.1 to 1.6 million states each), and finds seven planted
bugs. It covers one slot and two rounds, and assumes the atomic commit that `takeover.pml` checks.

## What went wrong

| Symptom | Cause | Test |
| --- | --- | --- |
| Each send took 300 to 700 ms | A node with a majority of its own decided by itself, and never sent its vote to the leader. Now only a round's owner decides | `SharedNodeTest` |
| A full `/dev/shm` ended the node | Retention ignored the memory's capacity | `NodeMemoryLimitTest` |
| A stuck member was not evicted | Its heartbeat came from another thread | `StuckProtocolThreadTest` |
| A healthy joiner was evicted | Its node counted as down from before the admission | `SharedNodeTest` |
| In a jar swap on 40 hosts, loading took 0.5 to 0.6 s instead of 0.15 s, and the leader was demoted | Probably the jar's tree, which ignored hosts: the oldest hosts served about 80 TLS handshakes each. Now a jar enters a host once, and a host of ten serves at most 17. The effect is not measured | `JarLibraryTest` |

A wrong guess: 400 members took 42 s to form a group on those hosts, and we suspected admission. The hosts had started up to 38 s
apart. The first member that we examined on each host had its view within 0.6 s.
