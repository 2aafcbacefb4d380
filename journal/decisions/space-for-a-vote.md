# Space for a vote

**Problem.** A node's vote counts for all of its members, so the slot's blocks must be in the log, where a successor finds them. [The fixed log](fixed-log.md) bounded the undurable blocks by a third, and concluded that the next slot always fits.
[H89](../bugs/shared-memory/H89-full-log-blocks-the-vote.md) showed three omissions:

1. A pin is a range, with dead records between its blocks, and the copy of a pinned block takes space again.
2. The third counts from the leader's durable point. A node that has missed the last announcements keeps more.
3. The pins of stopped members have no common bound.

**Decision.** Each gets a remedy that needs only the node and its running members: copies, the release of executed slots, and an extension. A slot arrives with a decision that covers the leader's durable point,
so after the first two the log has only the leader's third and the node's own eighth. `model/space.pml` checks that with a log of exactly the leader's limit plus one chunk: 1.8 million states, and 3.4 million with a stopped member.

Only the chosen options were built, so the others have no numbers.

| Option | Why not |
| --- | --- |
| Vote with the blocks in the delegate's heap | A successor would promise with the node's full weight, and lack a slot that the node has voted for. The delegate's own weight is no majority |
| Send sync reports to all nodes during an election | The archives can be in the crashed minority, and replacing them needs votes |
| Do not copy blocks whose originals are pinned | The dead records between them stay, without a bound |
| Let followers drop overrun undurable slots, and read them from the history | No history has them yet. A follower that replaces a crashed archive needs them, and a gap can evict it (H80) |
| Only extend the log | It is the least code, but a full directory would bring the cycle back without any stopped member |
| Chunks that no reader may pin, and from which all copy | It needs no extension. But they must hold all that a successor needs, about half of the log, which normal operation would lose |
| Extend at the first refusal | Running members free their pins within a tick or two, and an extension is never returned |

The extension raises no limit, or larger limits would allow larger pins. It has no cap but the directory: it happens only when the node would otherwise wait, and one more stopped member can need one more.

The simulator's scripts run without extensions unless they ask for them. Otherwise an extension would hide the failure of the other two remedies.
