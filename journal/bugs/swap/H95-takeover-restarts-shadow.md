# H95: each takeover restarted a swap's shadow and its deadline

**Found by** a model that reviewed 0.4.0's design, and shown by one that tested it on real processes.

**Symptom.** With a takeover on the leader's host in each shadow, a swap never ends, and other swaps are rejected.

**Cause.** Both times started with the term of the node side.

**Fix.** `SwapStopwatch` belongs to the member, which sees every state whether or not it is the delegate. A successor continues from its times.
The group time in `PendingSwap` was the other option. It would have needed level 3, and the slot's time in each transition.

**Test.** `ModuleComparisonTest.takeoversDoNotRestartAShadow` fails without the fix. No test covers the deadline by itself.

**Cost.** A successor judges only the rest of the shadow, as a new leader on another host does. One that has joined during the swap counts from its join.
