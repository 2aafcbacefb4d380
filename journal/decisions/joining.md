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

See [founding.md](founding.md).

## A joiner that advertises another member's address

It was admitted and evicted four times a second, because every connection to it reached the other member.

| Option | Result |
| --- | --- |
| The leader refuses an address that is in the view | Refuses a member that restarts before its predecessor is evicted |
| The leader refuses it if it has heard the holder since | Needs a margin for frames in transit, and misses `localhost` against `127.0.0.1` |
| The joiner sends a frame to its own advertised address, and fails if another member answers | Chosen. It needs no timing, and covers aliases and founders |

The first two were only reasoned. The joiner waits at most one retry interval for the result, because a member behind
address translation may not reach itself. A later answer still terminates it.

## A seed of another group with the same name

The group id was compared after the admission, when the member could only fail, and the error advised emptying the
directory. The request now carries the directory's group id. A seed of another group counts like one that refuses the
handshake: it is skipped, and named if no seed is left.

## All members leave at once

One member sometimes waited for its whole leave timeout. Six runs with five real processes did not show it. With starved
protocol threads, the simulator showed it within two seeds. The last voter terminated in the handler that decided the last view,
before it had announced the decision. A removed member then still counted itself as a voter, and waited for a majority.

The last voter now dismisses the members that left before it. It also waits until its view is durable, or the view is never
announced. We did not let a leaving member give up when its peers refuse connections, because it cannot tell their
leaves from crashes.
