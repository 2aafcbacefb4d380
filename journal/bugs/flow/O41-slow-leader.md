# A starved or distant leader kept leading

**How it showed.** With a leader 20 ms from the others, or with 30% of its CPU time, the others' median rose from 16 ms to 100 or 120.

**Cause.** The standbys compared the leader with a fixed timeout of over 20 ms.

**Fix.** They compare it with the median node: see [response times](../../decisions/response-times.md).

**Tests.** `SlowRoleTest`.
