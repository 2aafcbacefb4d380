# Observability

## Problem

Operators need each member's lag, the cause of throttling, suspicions, latency and a swap's progress. With
400 members on 32 cores, no work may be added per message, and periodic work is multiplied by 400.

## Health is pulled from a coordinator

Coordinators already receive every member's report. The options, of which only the last was built:

| Option | Cost |
| --- | --- |
| The command contacts every member | 400 TLS handshakes, and a paused member delays the answer by its timeout |
| The leader adds lags to its checkpoints | 400 entries to 400 members, 10 times a second, whether or not anyone looks |
| The command contacts the leader | A second handshake; the page of another member has no operator credential |
| The member asks the leader over its open link | One round trip per request, and nothing otherwise |

A scrape asks only for the member's own entry, so 400 scrapes cost the leader 400 entries, not 160,000.

Mistakes:

- A standby answered its own query. It measures lag against its own log, so a standby that was behind
  would have found itself ready. It now asks the leader first.
- The silence shown was the one that evicts. That one restarts continuously without a majority: three
  members that had been stopped for 5 s were "silent for 14 ms". The last-heard time is shown instead.
- A learner that waited for its snapshot was blamed for throttling, which only voters cause.

## Latency without timestamps

A timestamp for each send would be exact, but is work per message. Timing a run from when the protocol
thread takes it omits the wait in the send buffer, which is where throttling shows. One sampled message
at a time undercounts stalls. Instead, the protocol thread reads the last sequence number whenever it
wakes up, and an acceptance adds a batch's message count to one bucket. The error is at most one batching
delay. The chart was linear at first, and one 2 s sample at startup flattened the swaps; it is logarithmic.

## `send` took a sequence number from the application

`baton send` multicasts as the contacted member. A client of the local socket numbers its own sends, so
after an operator's message every acceptance would have confirmed the client's next message too early. We
found that by reading the socket's code, not in a run. Separate sequence numbers for operators would have
changed the delivery filter, the snapshots and the archive. An application now has to permit such sends.

## `evict` and `tail`

An eviction could have been a `ChangeView` from any member. That bypasses the prepared views of the
archive, so the request is one more input of the leader's policy. It expires after 3 s, and the command
repeats it, so no state has to survive a change of leader.

A tap on the delivery thread would test a flag per message, and a slow reader would hold blocks. The tap
copies whole slots into a 1 MiB buffer, and records the index range of those that do not fit.

## The time of `status`

The guess was that 2.6 to 4 s came from the 400 members. With 3 members it took 4.5 s on a loaded machine.
It was the client's start: 4,591 classes, with about 0.6 s in picocli, 0.9 s in Jackson, and 1.5 s in Netty
and TLS. With the launcher's ahead-of-time cache, 6 live members took 1.07 to 1.30 s, and a generated
report of 400 members from a real admin server with TLS took 1.09 to 1.41 s.

Later runs against that report, alternated within each row pair. Other work kept the load average at 30 to
80 on 32 cores, so only a pair is comparable.

| Variant | Median | Range | Runs |
| --- | --- | --- | --- |
| Native TLS and epoll | 1.23 s | 0.90 to 1.44 s | 7 |
| The JDK's TLS and NIO, which the cache was not trained for | 1.63 s | 1.49 to 1.93 s | 7 |
| Sequential initialization | 0.83 s | 0.56 to 0.93 s | 10 |
| The TLS library and the codec initialized on other threads (chosen) | 0.67 s | 0.45 to 0.81 s | 10 |

With `--json`, the last pair had medians of 0.89 and 0.75 s. No run had 400 live members.

## A group that accepts nothing

With a module that ordered nothing, `status` said healthy: every member answered pings, and none lagged.
Checking each known cause would miss the next one, so members measure the symptom. An unchanged index is not enough, because an idle
group has one too. A member's own sends are not enough, because the contacted member may send nothing. Each member therefore reports how long
its sends have waited, and the longest wait counts while no message is delivered. One starved sender is no stall.

## The server and the page

The first server was the JDK's. Its only limit on connections is a JVM-wide property, and at that limit it
closes the newest: with 64 idle connections, a probe got a reset. Shorter timeouts would only shorten
the outage. The server is now Netty's HTTP codec on its own thread, and closes the oldest waiting connection,
which needs no timeout at all.

The page has no dependency and no build step. It polls, because a response has all the state, so a
reconnect needs no logic. Its content security policy requires Trusted Types, so code that parsed a name
as HTML would throw. A test member whose name had a line break showed that thread names reached the log
unescaped; they are escaped now.
