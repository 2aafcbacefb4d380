# W33: a multicast module that lost runs passed with a good p99

**Found by** a model that tested 0.4.0's composition, on real processes.

**Symptom.** A module omits `append` for one run in five. It passes a shadow of 10 s with a p99 of 4 ms, and stays, although sends then take seconds.

**Cause.** Only a run that arrived was a sample, and a window without samples was acceptable. Live, the resent runs were late, but throttled senders excused every late sample.

**Fix.** `RunLossCounter` matches the batches that a node gives its module with those that the module appends. A window regresses if most nodes lose over 1%, or if a trial has delivered nothing for 2 s.
See [the decision](../../decisions/lost-runs.md). The trial of an order module already scored a block that missed its deadline as late.

**Tests.** `LossyMulticastTest`: six cases fail without the two rules. A seventh keeps a correct module that holds its runs through views, pauses and network loss.

**Wrong guesses.** The first test of the probation passed without the fix, twice: at 300 small messages/s even a slow consumer throttled nobody, so the old rule saw the resent runs. It now saturates the group.
We also expected a trial without a shadow to refuse the module. That ends after its first window, and leaves it to the probation.

**Cost.** A call and a branch for each batch, and for each append. During a trial or probation, also one small object for each batch. A node of 0.4.0 reports no losses.

**A regression of this fix**, found by a model that tested it. A module that held its runs for 300 ms in a set was rolled back: each resend of a held batch counted as another offer, and only one was appended.
A resend of a batch that is not yet missing now needs no append of its own. Letting one append settle all offers of its batch would have hidden each loss that a resend repairs.
Three cases of `RunLossCounterTest` fail without the change. During a trial or probation, each offer and append now scans the pending offers, of which there are at most 256.
A module that both merges resends and appends later batches before a held one can still be charged with a loss.
