# H8: a restored member reported index 0

**Found by** a model-run audit of clients' requests under faults.

**Symptom.** After three of four hung applications had been restarted, the fourth member's 5,491 sends never got a result.

**Cause.** The consumed index was set only after `onMessage`. With a majority of fresh joiners, the pace stayed stalled, so no
message was sent that would have moved it.

**Fix.** `restore` sets the index, for a joiner and for a replay. It cost nothing, and was the first attempt.

**Test.** `DeliveryQueueTest.restoredApplicationHasConsumedTheIndexOfItsSnapshot`.
