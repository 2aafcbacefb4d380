# W18: a signal handler's send was reported as refused, and delivered

**Found by** a model-run test of the clients, on real processes and without a fault: about 1 in 20 refusals, with a timer of 5 kHz whose handler sends.

**Cause.** The Python client rewound its sequence, and then built the `Refused` event. A handler that ran in between got the first refused sequence, and the daemon accepted its message.
An application that repeats what was refused would double it.

**Wrong guess.** [O17's test](O17-python-signal-handler.md) accepted that outcome, as a send that follows the refusal. The caller cannot know that before it has the event.

**Fix.** The event is built first, again if a handler has sent meanwhile. No call lies between the rewind and the return. The reproduction script then had no such send in 1,958 refusals.

**What remains.** A handler that sends after the return, before the application has handled the event, reuses a sequence that the application still holds. The library cannot
tell that from the application's own repetition. `test_refusal_lists_no_send_of_a_handler_at_its_return` is the expected failure. Rewinding only at the next `receive_event` was rejected: every immediate repetition would be refused for ever.

**Test.** `test_refusal_covers_a_signal_handlers_send_before_its_return` replaces that test, allows the outcome only after the return, and fails without the fix.

## The second fix: a refused id stays reserved

**The remainder was wider than listed.** It needs no signal handler. A program that collects events, sends B, and then handles A's refusal had `B, B` delivered, and lost A.
"The library cannot tell" was true only of that API.

| Option | Verdict |
| --- | --- |
| Never reuse a sequence: void runs advance the delivery filter | Every receiver sees gaps in `Message.sequence`, and `resolve` calls a void sequence delivered unless the group's state lists the gaps |
| The client maps unique ids to the wire's sequences | Its ids no longer match `Message.sequence` on other members, or `resolve` after a crash |
| The client refuses locally, with ids of a separate range, and the daemon never refuses | Sound, and no program changes. But a client that has not read its events lately gets no refusal without a majority, which weakens a promise, and it needs a new protocol version |
| Free the ids when the program reads `event.sequences`, drops the event, or resumes `for event in member` | Old programs run unchanged. Each is silently wrong for a program that copies the sequences into a retry list |
| Give a send before the handling a fresh id, and refuse it too | A program that collects, sends and then discards is refused for ever, one event behind |
| **Reserve the ids until they are repeated or discarded** | Chosen. A program that repeats its refused sends runs unchanged. One that gives them up needs one call, and gets an exception that names it |

A send with the very bytes of the first refused send counts as its repetition, so the client keeps each payload until its result. The send buffer bounds that.

**Tests.** `test_only_its_repetition_takes_the_id_of_a_refused_send` replaces the expected failure. The test of a handler's send at each call now demands the exception at the last one.

## The C client

A model that read the manual inferred the same bug: after `BATON_REFUSED`, any send took the refused id, so a stored id named another message. The C client now reserves those ids too.

| Choice | Reason |
| --- | --- |
| It keeps a 63-bit hash of each payload, not a copy | A copy needs up to the whole send buffer. A collision only misses the program's mistake |
| Only unnamed messages reserve their ids | `resolve` is only for them, and the daemon guards the numbers of a name |
| The existing `baton_discard_refused_numbers` frees the ids | No new call. Unlike Python's, it takes no event, so it gives up every refusal that has been returned |

**Cost.** 33 ns for 200 B and 83 µs for 1 MiB, in the sender, in three runs of a loop over random bytes with `gcc -O2`. One lane instead of four took 60 ns and 286 µs. The rate through a daemon was not timed again.
A program that gives up refused messages needs that call.

**Test.** `test_only_its_repetition_takes_the_id_of_a_refused_send` in C fails without the fix.
