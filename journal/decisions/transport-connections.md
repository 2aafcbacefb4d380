# Transport: the event loop, stalls and handshakes

All figures come from one 32-core virtual machine that other builds shared (load average 20 to 130), so
times are upper bounds, and only figures within one table compare.

## Who runs the event loop

A frame should reach the protocol without a thread hop, and a new thread must be able to replace one that
is stuck in a module, with all connections intact.

| Option | Verdict |
| --- | --- |
| Netty's own event loop thread, with a queue to the protocol thread | A hop per frame. Not built |
| `ManualIoEventLoop` | Its owner can be set only once, and `inEventLoop` is final |
| Our own `IoLoop` around Netty's `IoHandler` | Chosen. The owner is one volatile field |

Events are queued while Netty runs and dispatched after it returns. A thread that hangs in the receiver
therefore holds no half-finished channel state.

**A wrong guess.** The first `IoLoop` computed deadlines on Netty's ticker, but Netty's handlers ask for
the remaining delay with `System.nanoTime()`, which has another origin. Every wait was zero, and `poll`
spun. All tests passed, because the timeout test checked only that a 200 µs poll was not rounded up. The
benchmark gave it away: six different runs at 400 MB/s all cost about one whole core. The tests now check
a lower bound too. A 200 µs poll takes 280 µs (median) on epoll; Linux's default timer slack is 50 µs of
that. NIO has only millisecond timeouts, so shorter waits sleep in steps of at most 100 µs.

## Recovery after a partition

TCP retransmits 0.2, 0.6, 1.4, 3.0, 6.2 and 12.6 s after a loss, so it can stay silent for seconds after a
partition heals. But a peer that is paused for 1 s must keep its connection.

| Option | Verdict |
| --- | --- |
| Acknowledgements of our own, with a timeout | Portable, but cannot tell a busy process from a lost path. An overloaded machine would answer with a storm of TLS handshakes. Not built |
| `TCP_USER_TIMEOUT` of 2 s, and connects that time out after 750 ms | Chosen. A paused peer's kernel still acknowledges, until its receive buffer is full. Linux only |

Time from the end of an outage (nftables drops everything) to the first new frame, one run each:

| Outage, s | 0.3 | 0.7 | 1.5 | 1.9 | 2.5 | 5 | 10 | 10.4 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Resumes after, ms | 15 | 50 | 109 | 470 | 632 | 420 | 449 | 13 |

A partition that starts between a hello and its reply leaves the connecting side with no unacknowledged
data, and so with no timeout. Keep-alive probes cover that interval, and slow to one in 20 s after the
handshake. Frames that have waited 3 s for a connection are discarded, or a healed link would first carry
the whole outage's traffic.

## Proof of death

After an unexpected close, a link reconnects for up to 1 s even with nothing to send. A killed JVM was
reported 16 to 42 ms after SIGKILL (7 runs). Of that, 16 to 30 ms passed before the kernel closed its
sockets; the reconnect took 0.3 to 2 ms, and 18 ms the first time. Only `ECONNREFUSED` counts, at every
address of the name. Netty's connect timeout is a `ConnectException` too, so the type alone would have
reported partitioned members as dead.

## TLS handshakes on the protocol thread

A delegated task executor was supposed to move all handshake computation away. A profile showed that with
BoringSSL it moves about 60%: signatures and certificate checks. The key exchange stays on the event loop.
One JVM opened 800 connections to another at once:

| Variant | Longest poll, connecting side | Longest poll, listening side | All connected after |
| --- | --- | --- | --- |
| BoringSSL, no limit | 273, 310 ms | 108, 152 ms | 2.0 to 3.0 s |
| BoringSSL, 2 new channels per poll | 25, 29 ms | 20, 27 ms | 1.5 to 2.4 s |
| JDK, 2 new channels per poll | 23 ms | 14 ms | 4.4 to 4.7 s |
| BoringSSL, 4 new channels per poll (chosen; 3 runs, both sides) | 15 to 40 ms | 15 to 40 ms | 1.3 to 3.6 s |

The limit is 4 and not 2 because a busy protocol thread polls only a few hundred times per second.
Poll times are CPU time. Each side grew by 55 to 60 MB for the 800 connections, compiled code included.

## Start-up

CPU time and resident memory of a new JVM up to its first frame between two networks, 3 runs each:

| Variant | CPU, s | Memory, MB | CPU per later handshake, both sides, ms |
| --- | --- | --- | --- |
| Plaintext | 1.2 to 1.6 | 85 | 3 to 4 |
| JDK TLS | 4.8 to 8.9 | 190 to 201 | 39 to 55 |
| BoringSSL | 3.5 to 4.4 | 125 to 131 | 18 to 23 |
| BoringSSL, JKS key store (chosen) | 2.5 to 3.5 | 118 | 14 to 20 |

The handshake column includes polling and compilation. Netty passes the key through an in-memory key store,
and the default type, PKCS #12, runs PBKDF2 on it for nothing.

## Packet loss and congestion control

Linux waits at least 200 ms to retransmit. `TCP_RTO_MIN_US` lowers that to 20 ms. We did not go lower,
because round trips on loaded virtual networks reach that. With 4 members, 1,000 messages/s and 0.5% of
packets dropped, on busy cores, p99 was 13, 28 and 39 ms against 50, 85 and 36 ms. The two builds also
differed in standby links and the resend backoff. `TCP_RTO_MAX_MS` is at least 1 s, and so adds nothing to
the 2 s stall timeout.

The test kernel defaults to BBR. With CUBIC, the median of 20 members at 50,000 messages/s was 7.1 ms
against 13.2 ms, in one noisy run each. [A cold group](wake-up-cost.md#a-cold-group-under-load) gained in all
three rounds.

## Standby links

The first messages of a cold group of 20 waited about a second, while their links were being opened. A
group of up to 48 now opens all links in advance, one handshake at a time per member. Together with the
resend backoff, that raised the first second from 2,300 to 111,000 messages in one run. By itself it showed no
gain in seconds 3 to 8. Its effect on swaps was not measured.

## Connections that are open but silent

A proxy that stops forwarding still acknowledges bytes, so `TCP_USER_TIMEOUT` fires only when its buffers are full. Behind a
test proxy that keeps reading, a link carried nothing until the test gave up after 30 s, and a stalled handshake took its
full 10 s, after which its queue was discarded.

| Option | Judgement |
| --- | --- |
| The membership layer disconnects a silent peer | It hears control frames, so it misses a stalled bulk connection |
| Ping after a silence | The ping queues behind bulk data on a slow path, and its delay adds to a timeout that must exceed a 1 s pause |
| The receiver acknowledges on a timer | A coordinator would write to hundreds of connections in one tick |
| The receiver acknowledges as it reads, if it has written nothing for 220 ms | Built. No timer at the receiver, nothing on busy two-way or idle connections, and partial frames count |

Only the last was built. The timeout is 1.1 s, so a tolerated pause starts no handshake. With the 250 ms before a write
expects an answer, that leaves about 0.9 s until an eviction.

The replacement opens first, and the old connection is closed only then. A long pause therefore loses no frame. The TLS key
limit uses the same path: it used to close first, which with an expired certificate ended a working link. A silent
handshake gets one competitor instead of a shorter timeout, because a busy peer would otherwise never finish one.

Five real members with TLS and archives, at 2,500 messages/s behind a proxy: one stall of all open connections used to cost every
member its majority. Now four stalls in a row cost no majority and no eviction (one run each).

We did not expect the partition test to fail. It blocked one port only. The receiver now noticed that its acknowledgement was
lost, and connected in the other direction. The test now blocks both ports.

## A firewall that forgets every connection

Five members with TLS and archives each sent 100 messages/s in a network namespace. An nftables rule then dropped, or reset, all
established flows. The table has the longest time in which one member accepted nothing. The machine was overloaded.

| Version | Dropped: median, maximum | Trials of 10 s or more | Reset: median, maximum |
| --- | --- | --- | --- |
| 54a3ae6 | 3.0, 11.1 s | 7 of 37 | 0.7, 10.0 s |
| With the silence detector | 2.5, 11.1 s | 6 of 37 | 0.8, 9.8 s |
| A replaced connection probes all others, and a reset handshake is no refusal | 2.4, 11.0 s | 4 of 37 | |
| The outbox also learns of a replaced connection (chosen) | 1.6, 2.1 s | 0 of 39 | 0.09, 1.0 s |
| The same without the probes | 1.6, 3.1 s | 0 of 38 | |

We first blamed the 10 s handshake timeout, and then the idle connections, each of which revealed its loss only by losing a frame.
The second guess is worth a second at the tail. The 10 s came from the outbox: while a writer's lane advances, it takes a missing
run for queued, and waits ten times its timeout of up to 1 s. The transport knew that it had lost frames, and told nobody.

A reset during a TLS handshake arrives as an `SSLException` that wraps the socket's error, so it counted as a refusal.

## Resumed TLS sessions

A resumed session skips the trust manager, so an operator's ticket outlived the certificate. Turning tickets off differs by
provider, and for the JDK's it is a property of the whole process. Instead the validity of each certificate is checked with the
role, after every handshake. An open admin connection had the same fault, because `baton tail` never ends. Its chain is now
verified every second, off the protocol thread.

## Failed lookups

`java.security` sets `networkaddress.cache.negative.ttl=10`, which overrides the system property in `bin/jvm.options`.
`-Djava.security.properties` needs a path, which an argument file cannot give relative to itself. Netty's resolver would bypass
`nsswitch.conf`. So Baton copies the system property to the security property. That is too late in an application that has
already resolved a name. [The lookup now bypasses that cache](../bugs/transport/O10-cached-lookups.md).
