# W12: `status` called both members of a group of two safe to stop

**Found by** a model-run test of the operator's tools. After either member had stopped, the other refused every send.

**Cause.** The rule for two archives assumed that another voter replaces the stopped one, but ignored the number of voters. Since
[L13](../restart/L13-last-member.md), a group that shrinks to one member takes no sends.

**Fix.** One of two archives is safe to stop only in a view of at least three. [W13](W13-safe-to-stop-beside-a-failed-disk.md) raised that to five.

**Test.** `SoleArchiveTest.neitherMemberOfAGroupOfTwoIsSafeToStop`.
