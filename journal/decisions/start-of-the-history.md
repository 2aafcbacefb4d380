# Where the history starts

**Problem.** `oldest` and `HISTORY_TRIMMED` make a claim about all disks of the group. The subscriber asked the members in a table of 32, and took the lowest index that any had.
So it skipped history in silence ([W25](../bugs/subscribers/W25-retained-history-reported-as-trimmed.md)), or started in a fragment before a gap ([H98](../bugs/subscribers/H98-subscriber-never-starts.md)).
Only the chosen options were built; the others were rejected by reasoning, without measurements.

| Question | Option | Verdict |
| --- | --- | --- |
| Who may hold earlier generations? | Add a forced view's archives to `formerArchiveMembers`, and keep one entry for each address | That list also selects the witness and the directories that a restart waits for, so this changes the restart |
| | Ask every member once the table may be incomplete | Works at level 2, but takes 400 TLS connects in a large group, and puts 400 addresses into every batch |
| | A list of addresses in the lineage, written only by a restart | **Chosen.** Rejoins cannot displace it, and no quorum reads it |
| How many generations? | Those within `historyAge` | The age is each member's own setting, and the lineage has no times |
| | 1,024, and an error beyond | **Chosen** |
| When does an absent holder matter? | Always | One retired host would make `oldest` fail for ever |
| | Only if the served history begins exactly at a restart | Chosen first, and wrong: the start of a successor that has copied nothing is inside a generation too |
| | If it stopped archiving after that start, by an index in the view record | Needs level 3. After the loss or the planned replacement of one host, `oldest` would fail for a whole `historyAge` |
| | If the backfill has not finished | That state is lost when the member restarts, and cannot be derived again without the absent holder |
| | Unless a running member's retention has deleted the preceding message | **Chosen.** It is local, so it works at level 2. An empty file's name holds the range, because deletions happen on full disks |
| Who finds a holder that no list has? | The subscriber asks every member, but only for a gap that no retention explains | **Chosen.** Only failures carry the addresses, so no batch grows |
| How is the gapless start found? | Ask only the current archives | Skips what a former one has while its successors are still copying |
| | Each member lists its ranges | Needs the last segment of every archive to be read |
| | Descend from the end: each round asks who extends the range downwards | **Chosen.** It reuses the rounds and the `Failure` reply. A member that has everything down to index 1 serves at once, and one of 0.4.0 ignores the new field |
