# What an application can do to Baton's threads

## Problem

Three programs that followed the API guide went wrong.

- `payload().get(0)` returned framing. The buffer was a whole block, with its position at the payload.
- Five members waited for a send in a callback, and nothing was accepted again. The callbacks lagged, so
  the leader throttled the senders, so the awaited sends never left. Any delay of 1.3 s started it.
- `multicast(a).thenRun(() -> multicast(b).join())` hung the result thread, even after `close()`.

## The payload buffer

CPU time per message in a loop over a 512 KiB direct buffer, with sizes from 200 to 2,000 bytes, log-uniform.
Three runs each, with `member.options`, on a shared machine.

| Option | Reads 8 bytes, ns | Reads all, ns | Allocates |
| --- | --- | --- | --- |
| Position and limit (wrong) | 4 to 5 | 67 to 92 | 0 |
| `slice` | 11 | 90 to 124 | 64 bytes |
| Copy to a direct buffer, with a cached view for each length | 14 to 24 | 95 to 154 | 0 |
| The same with a heap buffer | 18 to 25 | 203 to 209 | 0 |

Escape analysis cannot remove the slice: two calls of `payload()` return one buffer, so it is in a field.
At 300,000 messages/s it would allocate 19 MB/s on every member, which fills the default eden every 2.5 s.
The copy costs up to 0.6% of a core, and no pause. One view with a moving limit would save the cache, but
`clear()` and `capacity()` would stay wrong. Above 2 KiB, a slice is small beside its payload.

We chose the copy, but that loop had warm caches. With nine members per core, every wake-up finds the copy's 2,049 views cold.
36 followers on 4 cores, 300,000 FIX messages/s in slots of 20 ms, through the scenario's recorder; the four ran side by side:

| Option | Delivery thread, ns per message |
| --- | --- |
| The copy, with a view for each length | 172, 173 |
| The copy, with one view (wrong capacity) | 158 |
| `slice` | 142 |
| **One view whose address and capacity are set through method handles** | 135, 141 |

The last needs `--add-opens`, as Agrona and Arrow do, and falls back to `slice` without it. We prefer it to `slice` for
the collections: a delegate's pause stops its whole node.

## Waiting in a callback

| Option | Result |
| --- | --- |
| Throw | Rejected: the guide allows the wait, and the exception would terminate every member at once |
| No flow control for sends from callbacks | Rejected: fast members that answer each other would overrun the slow ones |
| **No flow control for sends that a callback waits for** | Bounded by the send window, and by one wait at a time |

A future sees a direct `join` or `get`, and releases the queued sends at once. It cannot see `allOf`, a latch
or a loop on `getAcceptedSequence`. So a member that has consumed nothing between two checkpoints also releases
what its callbacks have sent. That rule alone would allow only about ten waits a second under throttling.

Still open: a callback that waits indirectly for a send of another thread.

## Waiting in an action

A direct wait for a later send can never end, so it throws. For the waits that no future sees, a new thread
takes over once the result thread has waited, without a timeout, for 1 to 2 s.

A `ForkJoinPool` would do that by itself, because `join` uses `managedBlock`. We rejected it on paper: it starts
a thread for every wait, however short, so actions would routinely overlap.

The new thread must find the rest of a blocked batch. One task for each future was the simplest way, but the protocol thread
then contended with the result thread. CPU time of the protocol thread per `multicast`, for one member, in three alternating runs on a shared machine:

| Design | ns | Without a takeover, ns |
| --- | --- | --- |
| One task for each future | 323, 404, 417 | 340, 300, 317 |
| **A shared queue, and one spare task for each batch** | 332, 205, 269 | 298, 256, 263 |

## Slow actions

Acceptance freed a message's bytes, while its future still waited in the result thread's unbounded queue. Such a
future now counts as 128 bytes of the send buffer. The result thread is exempt, or `awaitCapacity` in an action
would wait for itself.
