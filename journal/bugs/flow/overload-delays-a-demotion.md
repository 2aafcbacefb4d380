# An overload's queues delayed the demotion of a slow host

**Found by** `DelayedLinkLeafTest`, two of whose three seeds failed once the fix of [H90](H90-collapse-after-an-outage.md) had shifted their timing.

**Wrong guess.** That the new credit rule had slowed the demotion. Over 32 seeds its median was 1,680 ms in 0.4.0 and 1,550 ms with that rule. Two and three seeds exceeded the test's 2 s.

**Cause.** While senders are throttled, a slow node is demoted once it lags by 720 ms. That limit came from the adaptive timeouts, which follow the smoothed round trip. The overload's own queues raised it to between 0.9 and 1.4 s.

**Fix.** `RolePolicy` derives this limit from the minimum round trip. The 32 seeds then took 760 to 1,410 ms.

**Cost.** On saturated links, a node that lags by between 720 ms and the former limit is now demoted, as the manual says.
