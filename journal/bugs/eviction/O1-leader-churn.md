# O1: a removal is late while the leader keeps changing (open)

**Found by** the simulator: seed 3010106, one of 1,200 memory-only seeds of that build.

The leader crashes silently. In the next 5 s, 35 pauses, three partitions and two more crashes change the leader 27 times. The view without it is 19 to 31 ms late.
No other invariant breaks. The cause was not traced further, it is not known whether a fix introduced it, and no fix was tried.

**Test.** The seed passes since its timing changed. `LivenessTest.removesACrashWithin5SecondsWhilePausesKeepChangingTheLeader` is the expected failure:
at a round trip of 100 ms, each new leader pauses for 900 ms. With pauses of 300 to 600 ms and round trips of up to 50 ms, nine members met the deadline.
