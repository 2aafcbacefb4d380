# Latency of some of the senders

Limits for bursts and slow hosts need percentiles without affected senders, or of quiet senders alone. Histories had one histogram
per 100 ms for all senders, and each sender's maximum. Who is affected is known only after the run, since steal time decides it too.

| Option; only the last was built | Verdict |
| --- | --- |
| A histogram per sender and interval | Grows with the square of the group. Histories had already reached 24 GB |
| An upper bound from each sender's maximum | Counts a whole interval at its worst latency, so one short stall would miss a p99 of 75 ms |
| One sample per sender and interval | With Zipf senders, a few samples carry most of the weight |
| Delivery counts per millisecond, and the indexes of a member's own messages | Exact to 1 ms, for at most 4 KB/s per member plus 24 B per run of own messages |

The same records give delivery gaps, goodput and a member's lag. Lag is measured against the first member, and not from the scheduled
time: otherwise a backlog of the whole group would excuse a late removal.

At high latencies the recorder writes an interval many times, so each machine merges those records before they are collected.
The gain on a large run is not measured.
