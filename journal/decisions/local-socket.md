# The local socket

## Problem

A gateway in another language runs in its own process, so it can crash, restart or hang while its member
lives on. That cannot happen to an embedded application. Such a client must never miss, repeat or reorder
a message unknowingly, the daemon's memory must stay bounded, and the socket must carry 300,000
deliveries/s.

## One connection is one incarnation

| Option | Outcome |
| --- | --- |
| A permanent member that buffers for an absent client, which resumes at an index | The buffer is bounded, so it needs the snapshot path anyway, as a second and rarely used recovery. Meanwhile the member cannot take a snapshot, although joiners and the archive count on it. Pending sends need deduplication across connections. |
| A permanent member with many subscribers | The public API restores a snapshot only at a join, so a late subscriber has no state. One slow subscriber blocks the others, or is dropped. |
| The member lives as long as the connection | Chosen. The server has no recovery logic: lag, eviction, state transfer and unknown sends are the member's own, tested mechanisms. |

The first two were rejected by reasoning, and not built. The price is two view changes and a state
transfer per client restart, and one daemon per client. On a disconnect the member leaves instead of
closing. A message that crashes most clients at once then shrinks the view, and does not cost the majority.

## The client numbers its sends

The first sketch had request ids, and a reply with the message id. It had two defects on paper:

- If the daemon crashes between the multicast and the reply, the client has an unknown send without an
  id, and cannot resolve it.
- With pipelining, send 5 can be refused with `NO_MAJORITY` and send 6 accepted a moment later. An
  embedded sender sees the refusal at once and can stop. A pipelining client cannot.

Go-back-N removes both. The client states the sequence number, and after a refusal the daemon discards
sends until that number returns. Acceptance is then cumulative: one frame per batch. The Python client
rewinds its counter when it returns the `Refused` event, not when it reads the bytes. Otherwise an
application that is still handling earlier events could send past a refusal that it has not seen.

## No deadlock with a blocking client

The simplest client writes without reading. If the daemon's reader waited for send capacity or for room
in the output queue, both would wait forever, because capacity depends on that client's lag. So
backpressure is a refusal, acceptance is one pending number, and replies have 64 KiB of their own beside
the events. Only the delivery thread ever waits for the client.

The API may drop a `Snapshot` without calling it, and does not say so. A snapshot therefore passes
through a pipe of four chunks, and is discarded if the member reads nothing for 5 s. Sends behind it wait
that long in this rare case.

## A member without state

A plain `baton member` donates an empty snapshot, which a joiner would take for an empty state at a high
index: a silent gap. A header added by the daemon would detect it, but embedded members could then not
share the group. A client therefore declares that it has state. At first an empty snapshot was an error
in both directions; now [the group checks the declaration](stateless-members.md).

## Authentication

`SO_PEERCRED` and the file's mode. A token file would be protected by the same user ids, and adds a
secret to rotate. TCP with TLS would put a TLS library and a key into every client.

## Batching

The delivery thread appends to one buffer while a writer thread writes the other. `DeliveryBenchmark`,
200 B of random bytes, three alternating runs, in deliveries/s:

| Variant | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| A queue of one message: two wake-ups and a write for each | 13,374 | 12,601 | 16,986 |
| 256 KiB; signal the writer after every message | 3,040,063 | 2,619,460 | 2,849,245 |
| 256 KiB; signal at `Message.isEndOfBatch` or when full | 2,848,759 | 3,015,749 | 3,472,382 |

The guess was that the third would win clearly. Its ranges overlap with the second's, probably because a
signal costs nothing while the writer is busy. The second is simpler and has nine times the required rate,
so it stays. With 2,000 B messages the margin is only 1.3 times. That run was not profiled, and includes
the member's sending and ordering, and a reader that copies and compares every payload.

## A fault run

One run with three daemons, TLS and archives, and three Python clients that pipelined 1 KB messages. The
faults were four killed clients, two killed daemons, clients stopped for 2 s and 20 s, and twelve
connections that ended within 0.4 s. All clients recorded the same 228,280 messages without a gap, and every
accepted one was among them. `RESOLVE` agreed with the records for all 955 sends without a result (555
delivered, 400 not). A restarted client was sending again within 1.5 to 2.5 s, polled every 0.5 s. The
client that stopped for 20 s was evicted at 10 s of lag and read `EVICTED`; its daemon's resident memory
grew from 180 to 249 MiB. The script was not kept.

## A test that blocked on its own fault

The Python fault test hung in 5 of 96 runs, after it had paused a daemon. The log ended at the eviction,
which looked like a daemon that does not recover from a pause. All five stack dumps showed the test
instead. A joiner that starts to archive asks its client for a snapshot. If the test read that
request after SIGSTOP, it wrote 2.4 MiB to the paused daemon and blocked, on the thread that had to send
SIGCONT. A real client blocks in the same way, until its daemon resumes or exits.

| Option | Outcome |
| --- | --- |
| A client that buffers its writes without a bound | Not built. It changes the client's memory use for a test's sake. |
| Answer the request before the pause | Not enough: no run would pause a daemon that waits for a snapshot. |
| Wait for the request; pause once after the answer, and once before it | Passed 240 of 240 runs, but a review rejected it. In 11 of 64 old runs the pause had preceded the request, and now it never did. |
| Defer answers during each pause; pause after the answer, directly after a join, and with a request pending | Chosen. |

The first version of the third option hung in 6 of 224 runs, because `resolve_message` cleared the event
that the new wait needed.

We had concluded that only the test was wrong. But in the interleaving that we had dropped, the review
found a defect, in 1 of 16 runs: the client read `EVICTED`, connected again and got `BUSY`. The old
connection's reader was waiting 5 s for the terminated member to take a chunk, and a new client waits only
1 s for the end of that input. Termination now fails the pending snapshots. Their ids stay known, or a late
chunk would turn `TERMINATED` into a protocol violation.

The same wait remains if the client disconnects while its member runs. The server cannot see that
disconnect behind the chunks, and failing the snapshot at each new connection would let a second client
disturb the first. So the manual tells clients to retry.
