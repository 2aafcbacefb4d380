# `SENDER_UNKNOWN` came from old state

**Found by** a model-run test of the clients.

**Symptom.** A member that is cut off answers `SENDER_UNKNOWN` for a sender that joined meanwhile. After its rejoin it answers `DELIVERED`.

**Cause.** "Not in my state" was taken for "forgotten by the group".

**Fix.** The first query for such a sender is `PENDING`, and makes the member order a `Barrier`. A message's id exists before it is queried, so its sender was
admitted before that barrier. If the member has executed the barrier and still lacks the sender, the group has forgotten it, or never had it.

| Rejected option | Why |
| --- | --- |
| `PENDING` without a majority | The lease lasts 3.5 s, and a lagging member has a majority too |
| `PENDING` until the departures are full | An id of an earlier memory-only group would be polled for good |

**Cost.** `SENDER_UNKNOWN` needs a second query, after one slot.

**A suspicion that was wrong.** A reading of the code said that a restart keeps only the 256 departures of the view record. It keeps the 2,048 of the archived
state. The record only adds members that joined after the archive's end, and those never had a durable view in which to send.
`FinalAnswerTest.restartKeepsMoreDeparturesThanTheViewRecord` needed no fix.

**Test.** `FinalAnswerTest.senderIsUnknownOnlyToAMemberWithCurrentState`.
