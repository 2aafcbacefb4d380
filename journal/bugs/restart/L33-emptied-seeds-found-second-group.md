# L33: an emptied founder and its emptied seeds founded a second group

**Found by** a model that tested 0.4.0 with the manual's commands, on real processes.

**Symptom.** Two of five members, each the other's seed, returned with empty directories. They founded a group beside the running one, and both groups accepted orders.
Without `--found`, they waited for admission and named no cause.

**Cause.** The fix of [L26](L26-repeated-founder.md) accepted a seed without a history in place of an authorization. An emptied seed gives the same answer as a new one. The model emptied only one directory.

**Fix.** [Only the explicit step founds a group](../../decisions/founding-authorization.md#seeds-cannot-replace-the-step). A joiner's warning and its `JOIN_TIMED_OUT` say for each seed whether it
does not resolve, is unreachable, refuses or does not answer, or else that the group answers.

The second group's members also offered checkpoints of the first, which were only logged. That stays: a second group now needs an operator's step, and after a deliberate new founding
`restore` is the documented and correct answer to an old checkpoint.

**Tests.** `FoundingTest.emptiedFounderAndItsEmptiedSeedFoundNoSecondGroup`, and `BUG_SEEDS_AUTHORIZE` in `model/founding.pml`. The script that showed it holds in both of its forms, and so do their controls (one run each).

**Cost.** Every first start needs the step. A founder that stops before its first view needs it again.
