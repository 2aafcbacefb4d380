# L41: a leftover member took the durable point of another history

**Found by** a model that read `RemovalModule.answerQuery`, and reproduced in the simulator.

**Symptom.** A group returned to a backup while one member of generation 2 kept running behind a partition, against the manual. The group became generation 2 again.
After the partition, that member delivered 12 messages that had never been durable.

**Cause.** Removal queries cross generations, and the answering member compared only their numbers. Its notice carried its durable point, which released the leftover member's slots.

**Fix.** The query names the generation's founder, and gets no answer from another history. It is no replicated state, so it works at level 2.

**Test.** `AbandonedGenerationTest.leftoverMemberTakesNoRemovalNoticeFromAGenerationWithTheSameNumber`. It has not run on real processes.

**Left.** A member of 0.4.0 neither sends nor checks the founder.
