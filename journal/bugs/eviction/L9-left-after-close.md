# L9: `LEFT` after a dropped backlog

**Found by** a model-run test of the clients.

**Symptom.** A slow socket client read 6,800 of 20,000 messages, and then `TERMINATED LEFT`.

**Cause.** The first cause of a termination won. The group had removed the leaver, whose backlog was still being delivered, when
`close()` dropped that backlog. A callback that threw in it had the same effect, and so did both after an eviction.

**Fix.** The delivery thread records whether it has dropped anything. If so, `onTerminated` and `whenTerminated` get the cause
that stopped it, and the future of `leave()` fails. Letting the later cause always win was rejected: an error after a complete
delivery would turn an eviction, after which a daemon rejoins, into a failure, after which it exits.

**Test.** `MemberLifecycleTest.leaverThatDropsItsBacklogDoesNotEndAsLeft`.
