# O10: two different stateful applications can share a group (no fix is possible)

**Found by** a model's reading of the documented limits.

**Symptom.** An application that joins with another's group name, seeds and credentials gets that one's snapshot and messages.

**Why no check can be right.** The documents promise that these share a group: two releases of an application, and a Java application with a
Python client. Baton sees the same in those cases as in the mistake.

| Candidate identity | Why it fails |
| --- | --- |
| The application's class name | A release may rename it, a wrapper hides it, and all socket clients have the same one |
| The snapshot's bytes | They are opaque, and may change with a release |
| A snapshot taken after the restore, compared with the restored one | No format has to be deterministic |
| A name that the application declares | That is the group's name, which the handshake, the certificates and the data directory already check |

Only the application knows its format. If its `restore` throws for a foreign snapshot, the joiner terminates before it enters a view.

**Test.** `JoinTest.joinerThatRejectsAForeignSnapshotEntersNoView` checks that protection: the joiner gets the other application's snapshot, and the view keeps its one member.
