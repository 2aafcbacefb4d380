# H97: the C client ended on a non-blocking descriptor

**Found by** a model that used the C client of 0.4.0 with libuv, which sets `O_NONBLOCK`. The first burst, 1,230 sends of 200 B, ended the member.

**Cause.** `baton_flush` and `fill_input` took `EAGAIN` for a broken connection.

**Fix.** A write polls until the socket has room, as a blocking one waits. A read returns `BATON_NO_EVENT`. The Python client's writes already poll, and both clients read only after a poll.

**Test.** `test_burst_passes_a_non_blocking_descriptor` sends 5.6 MB to a real daemon. Without the fix it fails with "Resource temporarily unavailable". No test forces `EAGAIN` in a read.

**Cost.** None on a blocking descriptor. A write still stalls an event loop while its daemon is paused.
