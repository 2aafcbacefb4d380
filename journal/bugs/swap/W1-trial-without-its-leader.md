# W1: an order module that orders nothing passed its trial

A model-run test of swaps killed the leader, or paused it for 0.6 s, one second into a dry run. The result was `validated`.

## Cause

Only the leader of the trial's first roster judged the output, so all others had approved at once. After a crash their
approvals were all that the smaller view needed. After a pause the new leader waived the old one.

## Fix

A change of the leading node gives a trial with an order module new instances, and clears its approvals. That alone would
leave two gaps: the new leader's earlier approval could still be in flight, and it remembered that it had passed. An approval
now names its trial, and a node forgets its result when the leader changes.

Reading the judge showed that 125 ms without a pending block passed too. It now requires an ordered run in that period.

Letting every coordinator judge was not built: all three can lose their roles.

## Test and cost

`OrderTrialTest`. Each change of leader repeats the trial, within the swap's 20 s. `ApproveSwap` changed on the wire.
