# The pace of the fastest two thirds, and the median sender's latency

## The pace

The pace skipped a tenth of the members, or one host. Two starved hosts of ten therefore set everyone's rate. It now skips a third of the members, or the members of
the slowest third of the hosts if those are more and still a minority.

In a lasting overload, that third always falls behind. Evicting it would shrink the group, and then a third of the rest, and so on. So the older rule stays:
once a member that has at least half of the others' rate is 30 s behind in an overload, the pace follows it. One with less than half is not awaited, because it would halve everyone's rate.

The coordinators log a warning for each member that gets that far behind, awaited or not.

## Controls that could not be deleted

| Control | Without it | Runs |
| --- | --- | --- |
| `ReleasePacer` | A burst beside a slow link: a quiet p99 of 240 to 370 ms instead of 190 to 220. Overload seed 170: 66% goodput instead of 77%. The two market opens moved both ways | Four seeds, and one each |
| `LateSenders` | Not tried. A node that lags within the repair tail does not skip, so its senders would still get one share per lag | |
| `CallbackWaits`, `PipelinedSender` | Not tried. They concern callbacks that wait for sends, and pipelined clients, which the new pace does not change | |

## Large messages (O42)

A sender of 1 MiB messages on links of 200 Mbit/s raised the quiet senders' median from 11 ms to 250 or 300. Its share was fair by bytes. The cause was the target delay:
the leader measured the latency by Little's law, which weighs by bytes, so it measured the 170 ms in which one large message crosses two links. It took that for a slow
machine, multiplied it by 2.5, and so allowed a queue of several large messages in front of everyone.

Single runs of four real members on four shared cores. The baseline varied with the machine's load.

| Estimator | Target delay | Quiet p50 without, and with the large sender | Its rate |
| --- | --- | --- | --- |
| Little's law, times 2.5 | About 500 ms | 28 and 125 ms | 13.5 MiB/s |
| The median of the senders' own means, times 2.5 | 283 to 370 ms | 57 and 93 ms | 9.4 MiB/s |
| The median of the senders' own minimums, times 3 | 140 to 190 ms | 25 and 40 ms | 8.5 MiB/s |

The means failed because a quiet sender's mean includes its wait behind large messages, so the queue justified a longer queue. That wait is intermittent, while a slow machine's latency is a floor.
The median also keeps a starved third from raising the target delay.

The large sender pays with a third of its rate, while others send. Alone, it is the median sender, and gets the longer target delay.
Priority for small runs in the transport was rejected on paper: a slot orders the large block first, and every later message waits for it anyway.
