# Failure detectors

## Problem

A stopped member should be suspected in 100 to 150 ms, at a constant cost per member. A machine that is short of
CPU time must not cause a storm of suspicions, and a new instance after each view change must reuse its links.

## Decisions

- **The ring is ordered by hashed id, not by rank.** Members of one host tend to have consecutive ranks, so all
  would share the same observers on the next host. A departure changes only the observers of its own subjects.
- **Two observers and a period of a third of the timeout** make 60 messages/s per member. Three observers at a quarter
  would make 120. With 25% paused, 6% of the paused members have no running observer, so an observer adopts the
  subjects of its suspects. A test stops half of 60 members, and all of them are suspected.
- **`swim` probes ring neighbors.** Random targets would open a link to every member within seconds.
- **`timeout_ms` is a lower bound for `phi-accrual`.** On a quiet network the threshold alone is reached after about
  77 ms (computed), so it differs from `heartbeat` only for a subject with jitter.
- **A refutation multiplies the timeout by 1.5.** In a test that stalls all links for 250 ms eight times, the last stall
  causes under a tenth of the first one's suspicions, with each detector.

## Measurements

Simulator, 64 members, 500 messages/s, seed 1, one run each. Control messages exclude the log's, and include the
stack's own.

| Detector | Control messages per member per second | Delivery gap when the leader pauses |
| --- | --- | --- |
| `heartbeat` | 89 | 157 ms |
| `phi-accrual` | 89 | 157 ms |
| `swim` | 82 | 157 ms |

At 400 members the rates were 89 for `heartbeat` and 88 for `swim`. `swim` skips a probe when it has other frames from
the subject, but ring neighbors rarely exchange any, so it saves almost nothing. Its gain is that one broken link
causes no suspicion. The adaptation has not been measured on real, starved processes.
