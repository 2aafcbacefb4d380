# How a frame names its group

**Problem.** [L32](../bugs/membership/L32-second-group.md): six handlers applied frames of another group. The check had to be in one place, and a running group of 0.4.0 had to upgrade without a stop.

| Option | Bytes | Why not, or why |
| --- | --- | --- |
| A check in each handler | None | Misses the next handler, and `DurableSlot` has nothing to check |
| Accept only sources in the membership | None | A joiner that two groups have admitted is in both. A lagging node must hear members that it does not know yet |
| The id in the handshake | 16 for each connection | A joiner learns its group, and a restart its generation, on connections that are already open |
| A prefix on each frame, from level 3 | 17 for each frame | No protection until `finalize`. An inquiry to an address does not know the release behind it, and 0.4.0 disconnects on a wrong envelope |
| A suffix on each frame | 16 for each frame | The codec of 0.4.0 rejects trailing bytes |
| **A frame that sets the tag of its connection** | 30 for each connection and change | Chosen. It is addressed to a channel that 0.4.0 lacks and drops, so it needs no negotiation and no level |

Only the last was built. The others were rejected from the code.

A member has one group and one generation for its whole life, so its tag only changes from unknown to known. A queued frame may therefore leave with a later tag than it was queued with.
An unknown part matches everything. The exception is the node side, which gets nothing until its member has entered a generation: a joiner may have applied to a forced generation and to its excluded members.

The generation's id is its founder, and not its number, which a return to a backup uses again.

## The joiner

The filter alone would let two groups admit a joiner, and one of them evict it again. A leader admits only a joiner that names its node, also in 0.4.0.
So a joiner names none until it has selected a group, and that protects groups of 0.4.0 from new joiners.

A founding without a view may be repeated under another id, so a joiner does not adopt its id. It selects such a group, like one of 0.4.0, by the addresses in its redirects, and may change after 5 s without an admission.

## A memory-only group of 0.4.0

Its state has nothing constant from which to derive an id: the founder leaves the view, and departures expire. At level 2 the state hash allows no new field.
It takes a voter's id when it reaches level 3. Until then a rejoin sends the id of its previous incarnation, which its own group lists as a member or a departure.
