# Repair that cannot overload a link

## Problem

A host behind a capped link lacked 14 MB, yet lagged for 11 s, and 306 MB were queued for it ([simulator-costs.md](simulator-costs.md)).
Once a timeout had expired, pulls ran ahead of the queued pushes. Each push was then a duplicate, duplicates did not count as progress, and so the pulls never stopped.

## Rules

| Rule | Why |
| --- | --- |
| Any push at or below the held position ends a lane's pulls, even a duplicate | It shows that the route works. A wrong guess costs one window |
| All lanes share a window of 1 MiB, and each gets at least one block | Sixteen blocks for each lane were up to 16 MB |
| The timeout is twice the recent lateness of pushes, from 10 to 500 ms | A node whose blocks come late is congested. It halves every 500 ms, and one burst of late blocks only doubles it |
| A push from a leaf is no progress, unless this node is a leaf too | Otherwise a slow parent would keep its children waiting |
| A source sends no block that may still be in transit from it | Without this, two 1 MiB messages on 20 MB/s links took 2.6 s. The test's limit is 2 s |

Rejected on paper: a long timeout for every leaf. A node that is a leaf because it lost frames has an idle link, and would never catch up on a lossy network.

Blocks and slots use the same `PullScheduler`. It asks a neighbor, the holder, another neighbor, the origin and a random node, and then doubles its delay.
It no longer tracks which sources are silent: it skips leaves, and asks no neighbor twice while it has another.
Neighbors were at fixed distances modulo the group's size, so every change of size moved some. Their positions now differ by an XOR mask, which is also symmetric.

## Results

| Run | Repaired blocks | Duplicates |
| --- | --- | --- |
| Simulator, 3 hosts of 10 members, one link at 28 MB/s for 8 s of 300,000/s | 0 | 6 |
| 40 machines with 5 to 30% steal, 110 s with a burst, seven swaps and a killed host; per node, of about 168,000 blocks | 1 to 71 | 645 to 936 |

The leaders of that run named 95 leaves, so most of its duplicates are probably rerouted blocks.
