# L17: an interrupted read of the Python client

**Found by** a model-run test of the clients, and at the same time by the search for other instances of [L5](L5-python-interrupted-send.md).

**Symptom.** After Ctrl-C in `receive_event`, the client skipped a message, returned a spliced payload, or went silent.

**Cause.** An exception after `recv` had returned lost those bytes. One after a frame was consumed lost its event. The
connection stayed usable.

**Fix.** The flag of L5 also covers each read, from before `recv`, and from before a frame is consumed until its event is returned.
The last step is an assignment, not a call, because CPython can run a signal handler after a call.

**Limit.** An exception in the application's own handling of an event is the application's to handle.

**Test.** `test_interrupt_at_any_line_of_a_receive_skips_no_message`.
