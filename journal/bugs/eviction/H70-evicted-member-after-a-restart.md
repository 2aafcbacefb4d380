# H70: after a restart from disk, an evicted member that knew no current address was never told

**Found by** a model-run test of the operator's tools, on real processes.

A member was cut off and evicted. The others were replaced by members at new addresses, which then restarted from disk. 40 s after its links had returned,
the member still counted itself as joined, and 37 sends had no result.

**Cause.** The leader polled it, as it has since [H50](H50-evicted-node-without-addresses.md), but a removal notice answers only a question of the same generation.
`RestartModule` ends a member of an earlier generation, but asked only the last view and the seeds.

**Fix.** A member without a majority also sends its restart inquiries to the source of the last poll. The conditions for ending as `RESTARTED` are unchanged, and so is the wire format.

**Cost.** One more inquiry a second from such a member.

**Test.** `DepartureTest.evictedMemberIsToldByMembersAtNewAddressesAfterTheirRestart`.
