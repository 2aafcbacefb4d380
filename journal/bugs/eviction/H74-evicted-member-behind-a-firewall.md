# H74: an evicted member behind a rejecting firewall was never told

**Found by** a model-run test of the operator's tools, on real processes.

A firewall reset all connections of a member, which was evicted. The others were replaced by members at new addresses. In 4 of 5 runs,
the member still counted itself as joined 40 s after the firewall had opened.

**Cause.** Such a member learns of its eviction only from the leader's poll ([H50](H50-evicted-node-without-addresses.md)).
`EvictedMembers` took a refused connection as proof that the process had ended, and stopped polling.

**Fix.** A refused connection only sets the interval to its maximum of 5 s. The refusing addresses have their own limit of four polls a second,
so crashed members delay no poll of a member whose packets are dropped.

A new process at the address never receives a poll, because the handshake names the old id:

| The new process | Effect |
| --- | --- |
| A member of this group | Rejects the handshake without a log line. Its admission ends the polls |
| Of another group or authority, or a server that answers in another protocol | The handshake is refused, which ends the polls until the leader changes |
| A server that closes the connection without an answer, or never answers | The transport reconnects for 3 s after each poll |

A refused handshake alone ends nothing, because the evicted member itself refuses it while a certificate is expired.

**Cost.** The leader polls an address that no member uses again until 2,048 further departures have displaced it.
With more than 20 refusing addresses the polls take turns, and beyond 40 a member in this situation can wait for more than 10 s: 100 s with 400.
No format changed.

**Tests.** `DepartureTest.evictedMemberIsToldAfterAFirewallHasRejectedItsPolls` and `refusingAddressIsPolledUntilAnotherGroupListensThere` failed before the fix.
`EvictedMembersTest` checks the rate with 400 refusing addresses. Its `everyRefusingAddressIsPolledWithinTenSeconds` is expected to fail.
On real processes, the member was told after 2.6 to 3.1 s in 3 of 3 runs.
