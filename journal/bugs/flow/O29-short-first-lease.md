# O29: a delay of one second ended the joiners of a restart

**Found by** a model-run test that restarts 24 members in six JVMs, on saturated CPUs. Members terminated with "the restart as generation 5 lost its majority".

**How it showed.** In a repeat on two CPUs, the four members of one JVM lost their majority for 0.6 to 1.3 s, just after their admission. One of them was checked at
that moment, and terminated. It rejoined, so nothing was lost, but each such rejoin costs the restart an eviction and a state transfer.

**Cause.** A joiner's first majority lease lasted 1 s, on the assumption that a renewal follows by then. That is less than a tolerated pause plus a round trip.
In a provisional generation, a member without a majority terminates at once, because its founder may have crashed.

**Fix.** The first lease is as long as every other, 3.5 s. A joiner sends nothing before its promotion, so no refusal comes later.

**Wrong guess.** That the termination made the test miss its 45 s. With 48 members and a build on two CPUs, it missed them without any termination, while the candidate
still waited for answers. A status expires after 2.5 s, so this is probably [O3](../eviction/O3-evictions-of-running-members.md): members that get no CPU time for seconds. That run was not traced.

**Cost.** If the founder crashes just after it has admitted a member, that member rejoins 2.5 s later than before.

**Test.** `FaultyMemberRestartTest.joinersOutlastAPauseOfTheFounderAfterTheirAdmission`.
