# Who replaces the coordinators

[One liveness table](liveness.md) has replaced these rules. Their tests remain.

When all three coordinators fail, an ordinary voter must open a round. Each candidate connects to every member, so there must be few.
But any minority may have crashed too, and a candidate must still start within about 2 s, or a [removal](eviction.md) exceeds 5 s.

## Paced candidates

On 1,000 one-core machines, a stall made hundreds of voters candidates, and their TLS handshakes kept the group down for
50 s. Now only 4,096 / n ranks start in tiers of doubling size. The others follow one at a time, every 100 ms, or 250 ms
at 1,000 members. That bounds the connections, and gives up the time bound for some minorities.

| Order of the paced candidates | Outcome |
| --- | --- |
| Bit-reversed ranks | It leaves a range of ranks quickly, but its whole first half has one parity |
| A stride near n / 1.618, coprime to n | It leaves ranges and residue classes within four steps. At 1,000, two unlucky random minorities still took 5.22 and 6.12 s |
| That stride, and a burst of 8 beyond the paced rate | Chosen. Those two took 4.05 and 4.42 s. The burst changes nothing up to 400 members |

Removal time in seconds, one simulated run per cell. The crashes are silent, and include the coordinators.

| Members | Crashed ranks | Tiers only | Bit-reversed | Stride and burst |
| --- | --- | --- | --- | --- |
| 400 | The first 199 | 3.76 | 3.36 | 3.36 |
| 400 | The first 10, and every fourth | 3.33 | over 12 | 3.44 |
| 400 | The tiers, and the stride's first 18 | 3.43 | - | 5.16 |
| 1,000 | The first 3 | 2.72 | 2.72 | 2.72 |
| 1,000 | The first 499 | 4.18 | 3.55 | 3.55 |
| 1,000 | The first 4, and every second | 3.32 | 11.12 | 3.42 |
| 1,000 | Every fourth | 3.27 | over 12 | 3.38 |
| 1,000 | 499 random: of 1,000 draws, the worst for bit reversal | 3.32 | 5.32 | 3.38 |
| 1,000 | 499 random: the worst for the stride | 3.29 | 3.62 | 4.42 |
| 1,000 | The tiers, and the stride's first 16 | 3.25 | - | 5.26 |

The same for one crash, while the coordinators and other voters are isolated, and a bare majority remains. These runs
predate [steps 7 to 12](eviction.md#an-isolated-leaders-last-slots).

| Members | Isolated ranks | Tiers only | Bit-reversed | Stride and burst |
| --- | --- | --- | --- | --- |
| 400 | The first 198 | 4.02 | 3.74 | 3.74 |
| 400 | The first 12, and 186 random | 4.72, 5.05, 4.08 | 5.57, 4.73, 4.60 | 5.11, 5.21, 4.55 |
| 1,000 | The first 498 | 4.69, 4.34, 4.69 | 5.05, 4.34, 4.35 | 5.74, 4.01, 3.68 |
| 1,000 | The first 12, and 486 random | 6.02, 6.32, 6.67 | 7.78, 8.69, 9.76 | 5.87, 6.27, 6.15 |

## Skipping crashed predecessors

Pacing missed the bound whenever the first 16 to 18 paced candidates had crashed. That is unlikely by chance, but the promise covers any minority.

| Option | Outcome |
| --- | --- |
| A private random delay for each voter | Rejected on paper. At four candidates a second, half of them crashed, none starts in 2 s with probability 2% |
| Ping twice as many predecessors every 100 ms, and start when all have failed | Rejected on paper. If new links take 1 s, every voter connects to every other |
| Start when the 8 nearest predecessors fail to answer | With broken links, all 151 of 151 voters became candidates. With a round trip of about 1 s, 148 did |
| The same, but a successor must have answered, and the predecessors get as long again | Chosen. In both cases, at most 50 |

In a majority, some voter has a running successor within eight places. The first such voter has no running predecessor within eight, so it
starts. Removal time in seconds, one simulated run per cell; the coordinators and the tiers crash too:

| Members | Crashed paced candidates | Before | After |
| --- | --- | --- | --- |
| 400 | The first 18 | 5.18 | 4.28 |
| 400 | The first ones, up to 199 crashes in all | over 12 | 4.26 |
| 400 | The first 30, then eight of every nine, up to 199 | 7.02 | 4.28 |
| 1,000 | The first 16 | 5.24 | 4.14 |
| 1,000 | The first ones, up to 499 | over 12 | 4.28 |

The pings cost connections. In a takeover among 1,000 members that took 1.5 s, 22,491 pairs communicated instead of 14,741, with no
further candidate. With 88% of the members paused, 21 voters became candidates together.
