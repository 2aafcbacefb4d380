# L35: a shadow's sample replaced an accepted named order

**Found by** a model that tested 0.4.0 on real processes, with a multicast module whose queue is static.

**Symptom.** During a dry run of the installed jar, 36 of 7,187 accepted named orders were delivered as unnamed messages with the name's prefix in the payload.

**Cause.** A sample copies a live batch with its sender and sequences, but without its tag. Both instances shared the queue, and the live store accepted any batch.
A sample that was ordered first made its original a duplicate.

**Fix.** The stack marks samples and the multicast trial's probes, and a module cannot change that mark. The live store ignores a marked batch. A trial's store fails the trial for a batch without the mark, and names the cause.
An order module's trial gets no batch: it reads live blocks, and its output is only compared. Its driver still writes empty probes to the live lanes on purpose, which no module creates and the delivery filter drops.

**Rejected.** Copying the tag makes the copy equal, but leaves a second path into the log. A `ContractViolation` in the live store stops the live module, and rolls it back on two hosts, so a dry run would change the group.

**Tests.** `TrialIsolationTest`, whose two tests failed before the fix. The script that showed it delivered all 7,110 orders intact, while three of its four dry runs failed (one run).

**Cost.** Two comparisons for each batch. A live run that a trial's instance takes away is sent again once it is overdue. The mark is local, so a node of 0.4.0 in a mixed group still has the bug.
