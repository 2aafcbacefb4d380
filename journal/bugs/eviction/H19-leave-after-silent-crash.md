# A leave just after a silent crash ended a group of three

**Found by** a model-run test of the core.

**Symptom.** One host loses power, and 50 ms later another member leaves. The leader commits a view of itself and the dead member. A memory-only group stays stopped.

**Cause.** The voters that stay had to be *responsive*, which a node remains for 240 ms after its last answer.

**Fix.** A majority of them must have answered a probe that the leader sent after it learned of the leave.

**Cost.** A leave waits for the next probe, up to 100 ms. A crash *after* that answer can still end a memory-only group: the view of two that follows tolerates none.

**Test.** `DepartureTest.leaveWaitsForTheRemovalOfAMemberThatHasJustCrashed`.
