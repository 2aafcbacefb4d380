# Overloads that miss speed targets

**Found by** model-run scenarios and simulations. None of our repetitions broke an invariant, so the product is unchanged. All of them ran in the simulator.

| Report | Repetition | Outcome |
| --- | --- | --- |
| Sends resume 7 to 12 s after an even partition | 10 hosts near their capacity, split for 9 s | Delivery resumed in the first second. New sends wait behind the backlog, as [measured earlier](../../decisions/liveness.md). No system near its capacity avoids that, unless it drops sends or breaks `sender_fifo`. The 12 s with 60 real members were not repeated |
| `NO_MAJORITY` on the majority side under overload | Three overloaded partitions of 10 to 20 members | No such refusal. It remains undiagnosed on real processes. By reading, a node renews no lease while it lacks the blocks of an epoch's first slot. Delaying one node's blocks by 6 s from a view change on caused no refusal either |
| `MarketOpenTest` was off by default | Its four cases at a quarter of the size and a tenth of the rates, in 36 s | Two pass. The bursts reach 49 and 43% of their best rate, with a quiet p99 of 950 and 1,760 ms |
| A burst beside a slow host passed or failed with unrelated commits | Seed 1 gave 68%, against a limit of 70. At d65abc1, seeds 1 and 2 gave 71 and 59% | The target was met by chance. The rate falls while the slow host catches up, which is [partly fixed](O30-leaf-overloads-one-writer.md) |
| A leader with a capped link, and seed 120 | `SlowHostTest` | Both still miss speed targets |

**Tests.** An expected failure passes for any failed assertion, so it could hide a broken invariant. Each such run now also feeds a test that allows only misses of speed.
A refused send counted as a miss of `goodput`; it is now the separate check `no_false_refusal`. The two marginal expected failures cover several seeds each.
