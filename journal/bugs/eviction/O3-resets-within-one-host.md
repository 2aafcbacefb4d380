# O3: resets within one host evict running members (not a bug)

**Found by** the simulator: seed 3013056, with 26 members on one host. The build ae979b0f fails it in the same way.

While 11 members pause for 0.7 s, a firewall starts to reject the connections of the largest node, for 3.3 s. After 0.9 s, two running members outside that node are evicted,
because their "address refuses connections". The [rule for resets](O3-rejecting-firewall.md) should wait 1.5 s. The checker also counts those two as members without a fault, although they are cut off. No message is affected.

**Cause.** We misread the times. The checker counts from the group's formation, and the trace from the start. In the trace of release 0.3.0, the firewall starts at 1.56 s
and the eviction follows at 3.24 s, as the rule demands. The simulator records the fault for the node behind the firewall, here the majority, so the checker took those
who were cut off for members without a fault. Another seed can still fail in that way.

**Test.** `RejectingFirewallTest.firewallWithinOneHostEvictsOnlyAfterATolerablePause`.
