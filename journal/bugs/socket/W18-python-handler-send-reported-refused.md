# W18: a signal handler's send was reported as refused, and delivered

**Found by** a model-run test of the clients, on real processes and without a fault: about 1 in 20 refusals, with a timer of 5 kHz whose handler sends.

**Cause.** The Python client rewound its sequence, and then built the `Refused` event. A handler that ran in between got the first refused sequence, and the daemon accepted its message.
An application that repeats what was refused would double it.

**Wrong guess.** [O17's test](O17-python-signal-handler.md) accepted that outcome, as a send that follows the refusal. The caller cannot know that before it has the event.

**Fix.** The event is built first, again if a handler has sent meanwhile. No call lies between the rewind and the return. The reproduction script then had no such send in 1,958 refusals.

**What remains.** A handler that sends after the return, before the application has handled the event, reuses a sequence that the application still holds. The library cannot
tell that from the application's own repetition. `test_refusal_lists_no_send_of_a_handler_at_its_return` is the expected failure. Rewinding only at the next `receive_event` was rejected: every immediate repetition would be refused for ever.

**Test.** `test_refusal_covers_a_signal_handlers_send_before_its_return` replaces that test, allows the outcome only after the return, and fails without the fix.
