# Joining and founding

## Problem

In 7 of 100,000 seeds a member waited forever. We had guessed that in all of them nobody was left to ask. That was
true of two.

| Cause | Seeds | Change |
| --- | --- | --- |
| A joiner spent 200 ms on each stopped seed, and the running ones left meanwhile | 4 | A refusal moves on at once, and each answer names eight more voters |
| The last member left, after it had evicted a paused one | 2 | A join without any answer ends after 30 s |
| A lagging voter asked only the voters of its own epoch for blocks, and those had left | 1 | It asks its learners too |

The timeout has its own cause, `JOIN_TIMED_OUT`, which tells the application to join again. With `FAILED`, a daemon
would exit during a long partition, and stay outside after the heal.

## A deadlock that no seed found

The last row suggested a worse case, and a script confirmed it at the first try. Voter c of {a, b, c} lags, d and e
join, and then a and b crash. {c, d, e} is a majority, but d and e hold no slot from before their admission, so c can
never vote again.

We could give c a snapshot, but its application would then skip messages without a new identity. Instead a learner is
promoted only when every voter has reached the epoch that admitted it. That adds up to one report interval to a join,
or the time to evict a voter that is silent.

## Founding

`found` with an empty directory started a second group next to its running seeds. A founder now probes them.

A silent seed is the hard case. Founding after a timeout is convenient when the other machines are still off, but
gives a second group in a partition. We chose the error. A seed that waits for a restart from disk counts as a group.

Two founders each listen before they probe, so the later one always reaches the earlier. The one with the higher
address gives up before it answers.
