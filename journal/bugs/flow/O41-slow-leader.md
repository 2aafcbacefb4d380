# A starved or distant leader kept leading

**How it showed.** With a leader 20 ms from the others, or with 30% of its CPU time, the others' median rose from 16 ms to 100 or 120.

**Cause.** The standbys compared the leader with a fixed timeout of over 20 ms.

**Fix.** They compare it with the median node: see [response times](../../decisions/response-times.md).

**Tests.** `SlowRoleTest`.

## The minimum term never grew

With 1,000 members on 250 machines of two cores, the leader changed nine times in 50 s, mostly after terms of 2 to 4 s. We first suspected false failovers. But the logs name most of those leaders as slow just before:
they responded in 60 to 110 ms, and the median node in 3 to 23. Leading made each of them slow, which is the case for which the minimum term doubles.

It did not, because a term of over twice the minimum ended the backoff, and finding a leader slow takes longer than those 2 s. The backoff now ends only after a further 3 s.
That alone made three starved coordinators miss their 2 s in `SlowRoleTest`, because the founder's term counted as short. So the doubling starts with the second short term.
`SlowRoleTest.leadersThatAllBecomeSlowAreReplacedLessAndLessOften` shows it. The run on 250 machines was not repeated.
