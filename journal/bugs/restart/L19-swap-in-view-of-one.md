# L19: a restart undid a swap that a view of one had completed

**Found by** a model-run attempt to break the fix of [L13](L13-last-member.md).

The last member completed a swap, and its segment was then truncated. The unforced restart had no swap. No message was lost.

**Cause.** Both parts of that fix protected messages, but not the other contents of a slot. A model-labelled review of the
[final answers](../../decisions/final-answers.md#in-a-view-of-one) found the last two rows.

| Gap | Fix | Test |
| --- | --- | --- |
| The end mark held only a message index | It holds the slot too, and follows every sync | `SoleVoterTest.restartWaitsIfTheOnlyArchiveHasLostACompletedSwap` |
| An old copy restores the mark too, and a shrunk group refused only sends | It rejects a swap before the order. The slot that prepares the view of one aborts a pending swap | `SoleArchiveTest.shrunkGroupRejectsSwapsUntilASecondMemberJoins`, `viewOfOneAbortsThePendingSwap` |
| If the leaver's archive had stalled, the commit released slots that the last member had synced before it started to mark | It marks them when the view is prepared, and the commit waits for that | `viewOfOneDeliversOnlyMarkedMessages` |
| A provisional generation overwrote the mark of its predecessor, which the next restart restores | Only an established generation marks | `provisionalGenerationKeepsTheMarkOfItsPredecessor` |

**Rejected on paper.** For the third row: count the only archive's reports only from the epoch's boundary on. A small disk can fill
before it reaches that slot, and only durable slots can be freed.

**Cost.** A group of two cannot swap while one member is away. The only archive also syncs twice for a batch without messages.
