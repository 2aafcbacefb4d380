# Founding

## Problem

A founder asked its seeds whether they knew a group, and took a refused connection for a no. Tests found three ways to a second group:

| Test | Cause |
| --- | --- |
| Kill all, and start the founder first, with an empty directory | A stopped seed can hold a history |
| One name for all members, the founder's address first | The transport stops at the first address that answers, and the founder counted its own answer |
| Three founders that share two seeds, and are not seeds themselves | A seed said "no group" to each. The first simulator seed gave three groups |

## Options

`model/founding.pml` has the chosen rule, and each rejected one as a planted bug.

| Rule | Result |
| --- | --- |
| A refused connection is an answer | Two groups |
| Start once every seed has promised | Two groups: only a member that is no seed joins, and the founder loses its directory |
| Seeds record the first founder that asks, without ballots | Two founders split the seeds for good |
| Ballots in memory only | The same, after a seed's crash |
| Ballots, then a permanent record | Safe. But a founder that crashes after one record is blocked by its own predecessor |
| The same, and the founder first records itself, marked as its own | Chosen |

Our first model ended at the fifth row. It assumed that a restart from disk takes over once a seed has the record, but
at that point there is no archive to restart from. The founder's own mark closes that gap. A founder that has lost its
directory has no mark, and stays blocked. That is intended, because its group may have accepted messages.

One case remains: the founder's directory is restored from a copy taken between its own record and its first view, and no
seed has ever joined. That equals a crash in that interval, so no rule can both finish the one and refuse the other,
unless the first view contains the seeds.

## Waiting

A founder used to fail after 30 s with a silent seed. Now a stopped seed blocks it too, and people start three machines
minutes apart. `FAILED` would break that procedure, and after `JOIN_TIMED_OUT` an application calls `join`, so nobody
would found. The founder therefore waits and warns, like a restart from disk. Its requests restart the seeds' join timeout.

## The founder's own addresses

An address is the founder's own if its advertised address resolves to it. An answer from itself at any other address
proves little, because a load balancer may route the next connection elsewhere. The founder closes that connection, asks
again, and needs the answer of at least one other member.
