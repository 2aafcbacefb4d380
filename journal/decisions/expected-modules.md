# A swap names the modules that it expects

## Problem

A request names all modules of a kind, so a command for one component copies the others from a status. That status can be as old as a member's lag (W31).

| Option | Outcome |
| --- | --- |
| A barrier before the command reads the status | Not built. It leaves overlapping commands, automatic rollbacks and Java callers open. `readBarrier` also waits for the application's callbacks |
| The request is a delta, which the group applies | Not built. The operator's signature would no longer cover the modules that run |
| The request names the installation id | Not built. No status shows that id, and a swap to the same modules would reject a request that is still right |
| The request names the specs, and the log carries their digests (chosen) | 8 bytes for each kind, so the limit of 12 KiB for a proposal hardly changes |

The expectation is not signed. It only restricts when a signed change may run, and a third layout of the signature would have made the requests invalid on 0.4.0's members.
So a member that holds a signed request can submit it without its expectation, as it can already delay it. `SignedDataTest` names this one exception.

At level 2 the codec removes the digests from the log. The contacted member therefore takes a number from `BarrierSequence`, which needs no callback of the application, and compares once that is confirmed.
At level 3 it does not compare, because a lagging member would reject a request that was built from a newer status.

A command that replaces all modules of a kind expects nothing, so `baton swap sequencer` works through any member with a majority.
