# O3: resets within one host evict running members (open)

**Found by** the simulator: seed 3013056, with 26 members on one host. The build ae979b0f fails it in the same way.

While 11 members pause for 0.7 s, a firewall starts to reject the connections of the largest node, for 3.3 s. After 0.9 s, two running members outside that node are evicted,
because their "address refuses connections". The [rule for resets](O3-rejecting-firewall.md) should wait 1.5 s. The checker also counts those two as members without a fault, although they are cut off. No message is affected.

**Cause.** It was not traced, and no fix was tried.

**Test.** `SeedTest.resetsWithinOneHostEvictNobody` is the expected failure.
