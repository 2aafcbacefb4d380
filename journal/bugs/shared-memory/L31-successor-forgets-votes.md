# L31: a successor promised less than its node had voted for

**Found by** a model that reviewed 0.4.0 by reading, and reproduced by another on real processes. It was new in 0.4.0, with the bounded turns.

**Symptom.** Seven members on six hosts, round trips of 200 ms. The leader, one more host and the delegate of a two-member host crash, and that delegate's successor is starved.
The survivors opened a round before slots that were delivered: two orders in 12 of 16 attempts, and once 13 accepted messages lost. Nobody logged an error.

**Cause.** `SavedReplica` had no held index. A successor started at the executed slot, and held the later ones again within its turns' budgets, so one slot per turn on a starved host.
A `Prepare` in between got a promise below the node's votes. The same index fed the successor's own candidacy, and `NodeStack.discardUncutBlocks`, which could drop voted blocks from a short log.

**Fix.** The held position is saved with each turn, and `Replica.restore` holds up to it before any frame, without a budget. That copies nothing, because the blocks are in the node's log.
If one is missing, the successor ends as `FAILED` and promises nothing. No frame changes, so a group at level 2 is protected on every upgraded host.

**Cost.** One position more in a record that each slot already wrote, and one more such record in a turn that only holds a slot.

## What else a node tells its peers

| Value | In | After a takeover, a skip or an exhausted turn |
| --- | --- | --- |
| Promised round | Promise, refusal, status | Saved with the turn. A skip keeps a promise of its epoch |
| Held position | Vote, promise, grant | Now saved. A skip keeps the slots that follow its target, and drops only a chain that conflicts with a decided slot. An exhausted turn only delays a rise |
| Count of running voters | Vote | Counted again for the same slot. A tally replaces a node's count, and never adds two |
| Proposed slots | Push, chain | Saved before their frames leave |
| A candidacy's round | Prepare | Lost, and may be used again. Its promises stay true, and a grant first saves the round as the promise, so no round is granted twice |
| Decided and executed slot | Decision, status | Saved. An epoch's end voids later slots on every node alike |
| The node's own blocks | Lane, status | In the log before they are sent |
| Offered snapshot | Skip | Saved |
| Durable point | Announcement, status, notice | Saved only with an executed slot, so it can fall back. Every receiver keeps the maximum, and a view's minimum index does not come from it alone (`model/durable.pml`) |
| Stable slot | Checkpoint, status | Can fall back to that of the retained slots. Receivers keep the maximum, and a lower value only retains more |
| Group time | Slot | Execution takes the maximum |
| Sync reports, consumed slots, prepared modules | Report, status | They belong to members, which repeat them |

## Tests

- `model/log.pml` has takeovers. With `BUG_SUCCESSOR_FORGETS_HELD_SLOTS` it violates the durability in 6 states, and the agreement in 106,440. `takeover.pml` could not find this: it models the memory, and no vote.
- The simulator already gave a quarter of its processes no turn budget, and still never split an order: that also needs the crash of exactly the other voters, and a `Prepare` within microseconds.
  So `RegressionCheck` now compares each shared node's state from turn to turn. Without the fix, 80 of 300 seeds with 6 to 14 members fail, the first at seed 10. With it one does, for a removal that is 28 ms late, as in 0.4.0 (O1). `PlantedBug.SUCCESSOR_FORGETS_VOTES` keeps that search.
- `DelegateTest.successorWithoutATurnBudgetKeepsTheVotesOfItsNode` fails without the fix.
- `SUCCESSOR_FORGETS_UNDECIDED_SLOTS` now also lowers the saved position, because the new check in `restore` would end the member before its history could show that bug.
