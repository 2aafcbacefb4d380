# A reason combined one member's name with another's id

**Found by** a model-run test of a restart on real processes, with several members on one host and a module that did not load.

**How it showed.** An automatic rollback's reason had the name of m3 and the id of m2.

**Cause.** The protocol of a node runs as a `Peer` with the id of the node's creator and the name of its delegate. The two differ after a takeover, and messages printed that peer.

**Fix.** `LocalMember.member` is the member in the process, also on the node side. A search of the node side's messages found these:

| Message | Names now |
| --- | --- |
| The reason of a rollback after a failed load or an exception | The delegate |
| The reason of a swap that a node aborts: a failed load, and a trial that fails, floods or times out | The delegate |
| The eviction reason `silent to ...` | The leader's delegate |
| The log lines for a failed module, a failed trial and an overload | The delegate |
| `it passed the turn to ...`, which took another node from the roster | That node's host |

**Wrong guess.** The roster's [outdated names](../restart-jars/H58-unloadable-module-blocks-sole-node.md) were not the cause: the name was right, and the id was wrong.

**Unchanged.** Roles, suspicions and the event log already use members. Four debug lines print nodes, and so can a module's own exception. `Roster` documents that.

**Tests.** `MemberNamingTest` covers a rollback, a trial and an eviction. All three failed without the fix.
