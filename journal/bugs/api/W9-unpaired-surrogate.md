# W9: a swap id with an unpaired surrogate split the replicated state

A model-run test of the core had the leader request a swap whose id ended in half of an emoji. The leader recorded `ABORTED`,
and the others `COMPLETED`.

The proposer executed its own command objects, and everyone else the decoded ones. UTF-8 turns an unpaired surrogate into `?`.

Checking each string would miss the next one, such as a reason that is cut at 400 characters. So `CommandPool` now stores
each command as it decodes. A request that its encoding would change is rejected, because its requester would not recognize the
record. `MemberConfig` refuses such names, which reach a founder's state without the log.

Tests: `SwapRequestTest`, and an exception with such a message in `ModuleMistakeTest`. The cost is one decoding for each command,
which we did not measure.
