# An evicted member was never told

**Found by** a model-run audit of the promises, and a model-run stress test.

**Symptom.** A member is cut off and evicted. The others restart one by one. 40 s after the links return, it still refuses sends, and its pending ones have no result.

**Cause.** A removal notice only answered a probe, and a probe reaches only the incarnation that it names. None of those was left.

**Fix.** A delegate without a majority asks whoever listens at the addresses of its view and its seeds, four each second (`RemovalModule`). Any member of the
same generation answers, once its epoch is durable and lacks the asker's node.

One report suggested the fix in `RestartModule`, which already reaches those addresses. That would not cover memory-only groups, and its
messages lack the durable point, without which the evicted member could not deliver the slots that it has executed.

A memory-only group has no id. A member there answers only if it retains the asker's departure, so that another group with the same name cannot end
a member whose own group may still recover. After 2,048 further departures, such a member is not told.

**Test.** `DepartureTest.evictedMemberIsToldByTheSuccessorsOfItsView`.
