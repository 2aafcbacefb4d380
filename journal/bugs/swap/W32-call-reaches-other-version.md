# W32: a call reached another version of a service

**Found by** a model that tested 0.4.0's composition, on real processes.

**Symptom.** One command swaps a service's provider and its caller, as the manual says. A method runs that nobody called, or the new provider is rolled back for an argument that it rejects.

**Cause.** A route was named by the service and the main instance. The replaced caller runs for another 500 ms, and its calls carry the index of a method in the old interface.

**Fix.** The route's name also has a digest of the signatures. The old caller's requests wait on the old route, and are dropped with the caller. Notifications, replies and interceptors use the same route.
Routes are local to a node, so it needs no feature level.

**Test.** `OwnServiceTest.callOfAReplacedCallerDoesNotReachAnotherVersionOfTheService` saw `addWeight 1` for `recordScore(1)` without the fix. It covers the rollback too.

**Cost.** One digest for each service when an instance starts, and an empty route for each former version until the main instance ends.
