# Three assumptions about Linux were wrong

**Found by** a model's reading of the kernel's source. We checked each on Linux 7.3, in a network namespace whose TUN device delays
each direction by 1 ms, with an MTU of 1,500 and Baton's socket options. All figures are from single runs.

## One lost keep-alive reset an idle connection

`TCP_USER_TIMEOUT` counts from the last received packet, so it has expired when the first keep-alive is sent. With all packets dropped for
0.7 s around that time, the connection failed with `ETIMEDOUT`. With one byte of data in place of the keep-alive, it survived.

An established connection now sends the transport's probe frame instead. That also finds a proxy that has stopped forwarding, which
`SilentConnectionTest` shows.

## The short retransmission timeout shrinks idle windows

| Time until 128 KiB are answered, median ms | After 10 ms idle | 30 ms | 100 ms |
| --- | --- | --- | --- |
| Timeout 20 ms | 3.6 | 3.6 | 10.6 |
| Timeout 200 ms | 3.3 | 3.6 | 3.8 |
| Timeout 20 ms, `tcp_slow_start_after_idle=0` | 3.7 | 3.4 | 3.6 |

| With 0.5% loss, p99 ms | 1,000 bytes | 16 KiB |
| --- | --- | --- |
| Timeout 20 ms | 5.3 | 13.7 |
| Timeout 200 ms | 210 | 213 |

We had planned to keep the short timeout only on control connections. The second table shows that blocks need it as much. It stays: it costs 7 ms for
a large block on an idle link, and saves 200 ms per lost tail. No socket option disables the restart, and BBR, which is exempt,
[paces bursts](../../decisions/transport-connections.md#packet-loss-and-congestion-control). The manual names the sysctl.

## A successor kept its low priority

Without `CAP_SYS_NICE` or a nice limit, Linux refuses to raise a priority, and the JVM ignores that. `ThreadPrioritiesTest` showed
a delivery thread at nice 9 after a takeover. A member now tries a restoration once, on a spare thread, and lowers nothing if that fails.
The systemd unit sets `LimitNICE=-5`. An unprivileged member on a crowded machine therefore loses the lower priority of its followers, which we did not measure.
