# A leaf's runs overloaded one writer

**Found by** a model-run audit: `ScaledOverloadTest` had demanded 70% of the best rate beside a slow host, and had been changed to accept any.

**Wrong guess.** That a fix had lowered the goodput. Release 0.2.0 passed on the test's one seed, and fails on five of eight.

| Build | Goodput of seeds 1 to 8, % |
| --- | --- |
| ad1cc13 | 76, 60, 62, 68, 71, 58, 61, 78 |
| b3c22d47 | 68, 62, 68, 63, 61, 66, 67, 74 |
| With this fix, and that of [H15](H15-repeated-copies.md) | 72, 77, 72, 73, 71, 73, 58, 70 |

**Cause,** from the bytes on each link. Once the slow host's link returns, its backlog takes a fifth of every uplink. Its senders also get their shares again, and it sent all their runs to one writer,
because they were within a node's allowance. That writer's uplink carried 11.4 of 12 MB/s, and the others 5 to 7.

**Fix.** A leaf or a demoted node spreads what exceeds 130 kB/s. By itself, that gave 70 to 77% on six seeds.

**Rejected.** A third of the allowance for every node gave 79 to 83%, but only by lowering the best rate, and raised the quiet sender's p99. Holding the backlog back for live traffic needs priorities across connections.

**Test.** `burstBesideASlowHostKeepsItsGoodput` has the old load and limit, for the median of nine seeds. One seed varies by about 3 points with unrelated changes. The first two builds of the table fail it.

**Cost.** The runs of a busy leaf take several lanes, so more of them are held back for their predecessors.
