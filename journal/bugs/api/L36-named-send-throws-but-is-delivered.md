# L36: a named send threw, and was delivered

**Found by** a model that tested 0.4.0 with a heap that the application fills and frees.

**Symptom.** `NamedSender.send` threw `OutOfMemoryError`, the member kept running, and the order was delivered. The application gave the number to its next order, which got `Repeated` and was lost.

**Cause.** [L4](L4-send-fails-halfway.md) again. Its guard ends with `SendQueue.enqueue`, and the new API allocated its result after that.

**Fix.** Every call that queues something was read.

| Call | Finding | Now |
| --- | --- | --- |
| `send`, `retire`, `openSender` | Created the dependent future after the enqueue | Create it before |
| `send`, `offer`, `openSender` | Recorded the number or the opening after it | A failure there ends the member |
| `swap`, `forceRestart`, `leave`, the shutdown | Could throw with the request queued, or with sends closed and no leave requested | A failure there ends the member |
| `readBarrier` | Its `ArrayDeque` lost all pending barriers if it failed to grow | A linked list |
| The local socket | Any error ends the session's reader, and the member leaves | Unchanged |
| Python's `send_named`, `open_name`, `retire_name` | An exception during the flush left the request queued, and `get_pending_ids` omits it | The connection ends |
| Python's `send_message` | The same, but `get_pending_ids` tells, as the manual says | Unchanged |
| C | `BATON_INVALID` precedes every change, and `BATON_CLOSED` is final | Unchanged |

**Tests.** `NamedCallFailureTest` measures that a call allocates nothing after its enqueue, because a test cannot choose which allocation fails. Four of its tests failed before the fix, and so did
`test_named_call_that_raises_has_no_effect_or_ends_the_connection`. No test makes `recordSent`, `swap`, `forceRestart`, `leave` or `readBarrier` itself fail. The script that showed it holds, and so does its control (one run each).

**Cost.** A refused named send allocates one unused future. Ctrl-C during a blocked named call of the Python client ends its connection.
