# The baseline

Later versions are measured against the commit `15d7cad3da463bad814d174b2247e9b60f32bb15`, tagged `baseline`.

## Main job

One run each of `scenarios/baseline_32.json` and `scenarios/baseline_400.json`, on 32 shared AMD EPYC
cores, with TLS and no archive. FIX payloads, mean 395 B, compressible 2.4 times but sent
uncompressed. The members ran the parent commit, which differs only in the checker; the tagged
checker then checked the histories again.

| | 32 processes | 400 processes |
| --- | --- | --- |
| Rate | 300,000/s | 5,000/s |
| Deliveries checked, with no violation | 571,769,927 | 140,017,450 |
| Worst member's p50 / p99 / maximum, from 10 s on | 36 / 1,393 / 2,516 ms | 198 / 1,552 / 2,118 ms |
| p99 of each second, warm and before the swaps | 53 to 139 ms | 272 to 352 ms |
| Worst member's p99 in a swap window | 885 ms | 1,829 ms |
| CPU seconds per million deliveries | 2.7 | 13.5 |

The 32-process run exits with 3: backpressure refused a few sends in the first seconds after the
10 s that limits exclude, while the code was still being compiled.

The 400-process run was the seventh attempt, each on different code. Two earlier ones never formed
the group, one stalled until the run ended, and three kept the invariants with latencies of 15 s and
more. Other work loaded the machine during those. [Dense machines](dense-machines.md) has the causes.

## Simulator

| Seeds | Result |
| --- | --- |
| 1 to 10,000, at 3 to 30 members | All pass |
| 1 to 20, at 400 members | All pass |
| 1 to 100,000 | 15 fail. None loses, repeats or reorders a message |
| 1 to 4,000 with `--archive` | Seed 1240 fails `crash_removal_within_5_s`; not analyzed |

| Open failure | Seeds | What we know |
| --- | --- | --- |
| Removal after 5.06 to 5.51 s | 19205, 35607, 62833, 71515, 98182 | Coordinators crash again and again during the wait. Each successor inherits at most 1.8 s of silence, and its new standbys cannot confirm for 1.5 s |
| A member waits forever | 22408, 38033, 41757, 50623, 50710, 54207, 78864 | In the six that we skimmed, a joiner's seeds, or the whole group, had left. Nobody remains to tell it |
| A spool file stays open | 25360, 90250 | Not analyzed |
| Sends refused although a majority exists | 66197 | Not analyzed |

## Power loss

Five two-core machines ran the black-box test with swaps, on the commit 71ec32b. Power was cut ten
times, alternately on all five and on three. The group restarted from disk each time, and none of
154,377 accepted messages was lost.
