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

**A regression of this fix.** A model that tested it let the socket client of an authorized daemon reconnect while the daemon waited for its seeds. No group was founded, because the daemon starts
one member for each client, and the first had deleted the file. The daemon now takes an unused authorization from the closed member, and gives it to the next. It is one atomic flag, which the founding takes too, and which any sign
of a group or of another founder clears. Writing the file again was rejected, because a repeated command or a backup would find it. `MemberDaemonTest` shows the bug, with and without an archive.
A disconnection during the sync of the deletion can still lose the authorization, and so does a stop of the process.
The script that showed it holds (one run).
