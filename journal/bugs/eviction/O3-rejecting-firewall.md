# Half a second of TCP resets evicted a running member

**Found by** a model-run test of the API, after `docs/transport.md` had listed it as a limit. A firewall answered one member's packets with resets
for 0.5 s, and the member ended as `EVICTED`. Dropping the same packets was harmless.

**Cause.** A refused connection counted as proof of a crash, in two places. Observers confirmed it without any silence, and the leader evicted at once.
A joiner whose connections to all voters were refused concluded that the group had ended.

**Fix.** A refusal demotes at once, as before, so a failover is no slower. It evicts after the 1.5 s of silence that no tolerated pause explains.
A joiner or a removed node ends only after every voter has refused it for 1.5 s.

| Option | Outcome |
| --- | --- |
| Tell a firewall's reset from the kernel's | Impossible: both are a segment with RST from the member's address. No system can remove the one at once and keep the other |
| Take an orderly close before the refusal as proof | Rejected on paper. A restarting proxy or port forwarder also closes its connections and then refuses, and a running member closes one after a damaged frame. A killed process with unread input sends a reset instead |
| Evict at once if another incarnation answers | Sound, but not built. It needs a cause in `Transport.onPeerDown`, and a new JVM takes most of the 1.5 s to listen |

**Cost.** A killed process that is alone on its host stays in the view for 1.5 s, and counts against the majority meanwhile. Kills that follow each other more closely
now count as simultaneous. A follower's exit is proven by its host, and still removes it at once.

**Test.** `RejectingFirewallTest`, with the simulator's new fault `rejectConnections`. All eight cases failed without the fix.

**A test that this fix broke.** `KnownFailureTest` demanded a view without a killed member after 1 s, and its timing was changed. The original is restored as an expected failure,
and passes for a member that shares its host. By the first row above, no system passes it and also tolerates resets for 1 s. The guarantees promise 1.5 s.
The known issues list that delay as O50, because O3 there names an eviction.
