# How waiting members poll

**Problem.** [H86](../bugs/restart/H86-polls-saturate-the-founder.md): the founder's load grew with the members, and nothing slowed the polls when it fell behind.
The figures are virtual seconds until all members are in a view, from one simulated seed each.

| Option | 100 members, 400 us per frame | 400 members, 100 us | Verdict |
| --- | --- | --- | --- |
| Fixed rates (0.4.0) | None in 60 s | None in 60 s | |
| Poll once a second in large groups (the tester's diagnosis and figure) | Not run | 10 s | Still an open loop, which a larger or slower group saturates. Each step waits for a poll |
| One outstanding request, an interval of 5 ms per member, and changes sent at once | 6 s | 6 s | Chosen |
| The same, and an interval of eight response times | 6 s, and 7 s with the fix of H88 | 7 s with the fix of H88 | Chosen. At 1,500 us per frame the first generation was no longer superseded within 90 s, but neither version reached a view |
| Only the candidate sends requests | Not built | | It would halve the candidate's polls. But `baton status` and a force need the archives' inventories on every member, and 0.4.0 members poll anyway |

A closed loop alone bounds the backlog, but keeps the destination saturated. The interval per member makes the request rate at an archive about 200 a second for any size.
Sending changes at once keeps that interval out of the restart's duration: a member's status changes about five times.

## Timeouts

A slow founder cannot be told from a dead one, so the expiry must grow until it suffices.

| Option | Verdict |
| --- | --- |
| Double a member's expiry when it returns after expiring | Not built. The state ends with each `RESTARTED`, and partitions and members that are merely no longer asked would raise it |
| Double it with each failed attempt | Not built. Five crashes during a restart would make a dead candidate cost 80 s |
| Add the base expiry for each failed attempt | Chosen. The count is the fenced generation minus that of the last view, so it needs no state or message, and has no bound |

A fixed grace period for a provisional generation would delay the recovery from a dead founder by its length, and still end a slower restart. Instead the
founder continues while a majority of its voters has an unexpired status, and the others continue while the founder has one. In a small group the status
expires before the lease, so a crash costs what it did.
