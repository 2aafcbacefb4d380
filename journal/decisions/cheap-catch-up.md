# Catching up must cost less than keeping up

## The problem

On [40 machines](time-on-40-machines.md), hosts that had fallen behind stayed over 10 s behind. We assumed that each of their ten members fetched and decompressed the gap, and that members
were overrun by their node's log. The logs and thread samples of those runs show that both guesses were wrong.

| Finding | Evidence |
| --- | --- |
| Every gap came from a skip of the whole node | Each host that had gaps had ten for each skip, but for three missing ones on one host |
| The host fetched once | It received 55 to 66 MB/s, against 43 of live traffic |
| It was short of CPU time | The hypervisor left it 2.3 of 8 cores. A live host used about 2.7 |
| A message from the history cost more than a live one | After the load had ended, one host read about 210,000 messages/s on 1.8 cores of protocol, background and delivery threads: 8 µs each. Those and the codec threads took 5 µs for a live one |
| It paid twice | It skipped at about 1 s of lag, and then every 1.5 s. The skipped blocks were in its parents' queues and arrived anyway. It discarded them, and fetched them again |
| The first skip made the next ones certain | The delegate's thread had 0.54 cores before it, and 0.35 beside the catch-up and its compilers |

Each member asked its host's proxy over TLS for every batch, decoded the slot's senders and runs into objects, copied 12 MB on a background thread, verified it twice, and delivered it through code that the live stream never runs.

"Swaps wait 2 to 14 s for laggards" was a misreading too. They committed in 0.6 to 2.8 s. The longer times are those at which a laggard's application reached `onSwap`, behind its backlog.

## The design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a member ask? | One word in its slot, which the proxy polls every 10 ms | A request over a socket: a handshake for each member, and four thread hops for each batch |
| What does the ring hold? | Decompressed blocks, and the table of runs that the live log has | The archive's encoding, which ten processes decoded and compiled |
| Does a member read in place? | No. Its delivery thread copies one slot to a reused buffer and verifies it, which also prefetches it | Pins. A deposed proxy can resume in the middle of a write, so the bytes need a checksum anyway |
| Where does the proxy decompress? | One block at a time, in private memory | Into the ring. Zstandard reads its output back, so a second writer would yield wrong bytes with a valid checksum |
| What keeps members together? | The others wait for the last, for a quarter of the time at most. One that is still overwritten fetches for itself | Several streams in one ring, whose reading ahead would discard each other's batches |
| When does a node skip? | Not while it has half of the group's speed and lags by under 4 s, unless the group waits for it | A longer tail, which costs every healthy node memory for blocks that are in the queues already |

A longer tail was not built, because no laggard lacked bandwidth in those runs. Sources are not compared by load either: a reader only asks demoted hosts last.

## Measured

Single runs on 16 cores of a shared machine, so they show the direction only. 20 members on four hosts, 300,000 FIX messages/s of 395 B that compress 3.0 times, TLS and three archives. One host has 10% of its time for 10 s.
CPU times are from `schedstat`, for that host's five members. The rates are derived from the backlog and the time to recover. The machine was busier during the first run.

| | Before (4a51bb32) | After |
| --- | --- | --- |
| Caught up after the fault | 7.5 s | 3.7 s |
| Messages/s meanwhile | About 700,000 | About 1,050,000 |
| Background threads, µs per message | 1.4 | 0.5 |
| Followers' protocol threads | 0.5 | 0.2 |
| Delivery threads | 1.2 | 1.0 |
| All three | 3.1 | 1.7 |
| A live message on the protocol, codec and delivery threads, in the same run | 4.1 | 5.6, with more polling |

The later skip has no measurement of its own on real processes. `SkipTest` has a node with 80% of the group's speed, which now skips after 3 s of lag or more.
A host that was confined to one core ran at a quarter of the rate, skipped twice, and caught up 4 s after it had its cores back.

Two scenarios ran once each at half of their members and rates, with two members on a host. Every invariant held, and nobody was evicted.

| Scenario | Recovery | p99 outside the faults | p99 in a fault |
| --- | --- | --- | --- |
| `starved_open` | 0.8 s. The starved hosts' lag stayed at 6 to 8 s | 24 ms | **88 ms,** against a limit of 60, on the host that is starved next, within that period |
| `starved_shapes` | 1.5 s. Both swaps committed in 0.8 s | 33 ms | **110 ms,** against 75. That period includes the start of a second fault on the leader |

We did not separate the starts of those second faults from the rest of the periods.

## What went wrong

| Guess | What happened |
| --- | --- |
| The first version would be faster | It was slower: 10 s to recover, and four times the bytes. It compared the platform's clock with the module's, so every member bypassed the ring. Both start near 0 in the simulator, where all tests passed |
| The module's clock measures a node's lag | It omits waits for a CPU. The confined host skipped only at 7.5 s of lag, so the lag now uses the platform's clock |
| A member that the proxy has not served for 3 s should fetch for itself | With 400 members on a starved machine, the sources were the slow part, and such fetches can only add to that. It now does so after 3 s only if it waits for a member that is further behind |

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| A node that keeps skipping still receives the live stream | On the 40 machines its delegate, codec and tunnel took 0.6 of 2.3 cores for that. Stopping it needs a new message to its parents, and a way to resume when a majority needs it |
| Compilers | 0.8 to 0.95 cores during the catch-up above, against 0.3. The members' warm-up has no gap |
| Hosts of ten members, and real steal time | Not measured with this design |
