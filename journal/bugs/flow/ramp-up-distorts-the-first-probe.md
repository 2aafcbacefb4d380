# The first probe of the target delay measured the senders' ramp-up

**Found by** two cases of `FlowControlTest`, which failed after the fix of [H90](H90-collapse-after-an-outage.md): `windowFollowsALatencyThatRoundTripsDoNotShow` and `windowGrowsFromASaturatedStartOnNoisyHosts`.

**Cause.** The cycle before a probe is the window divided by the rate. At the start of an overload that rate included the time in which the senders had only their allowances, which that fix lengthens.
In one trace the cycle seemed to be 248 ms instead of 171. The halved window then looked like a drained queue, so the target delay stayed at 140 ms, and the next probe came 4 s later.

**Fix.** When the window fills after a light load, the measurement starts only once one window has been released.

| Script of the test, 12 seeds | Before the fix of H90 | With both fixes |
| --- | --- | --- |
| Blocks take 70 ms: the second that first carries over 1,500 of 2,000 messages | The third or fourth | The third |
| Noisy hosts, and blocks take 120 ms: seeds below the test's limit | 4 | 2 |

**Cost.** The first probe of an overload comes one or two cycles later. The second script still depends on its seed.
