# H98: a subscriber never starts

Found by models that tested 0.4.0 on real processes. There were three causes, and a test of the fix found a fourth. The tests are in `SubscriberStartTest`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an archive's move, `oldest` delivers the indexes 1 to 533, and ends with `HISTORY_TRIMMED` before 2,029 | The former archive keeps a fragment that the current ones have trimmed past | `oldest` searches backwards from the end for the start of the gapless history ([decision](../../decisions/start-of-the-history.md)) | `startsAfterTheGapThatFollowsAFormerArchive` |
| `oldest` waits for ever beside a failed disk | The former archive answered `Unavailable`, and a round needs a failure from every source | A member that no longer archives, and gets an `IOException`, answers that it retains nothing. At a restart that is `HISTORY_UNAVAILABLE` | The same, with `failsReads` |
| No connect succeeds at a round trip of 600 ms, or through a name with two dead hosts | The timeout of 1.5 s doubled only for an established link | That exception is deleted | `startsAlthoughEachConnectTakes2Seconds` |
| After a drain, members name the old archives until the next view, and the drained one keeps serving as an archive | `HistoryFeed` took its state only from slots that archive the state | It follows every durable slot, once it has a final state | `movesFromADrainedArchiveWithoutAViewChange` |

The fourth showed when the second fix had no effect: the drained member still believed that it archived. My first guess was a wrapped exception.

**Cost.** If index 1 is trimmed, `oldest` takes at least two rounds over the archives instead of one, and each reads a part of one segment. Several paused members in a row
delay a subscriber for longer, because their timeouts now double. A former archive whose disk hangs still made a trimmed start wait ([H121](H121-hung-disk-blocks-oldest.md)).

**Rerun** on real processes: the four scripts (a moved archive, a failed disk, dead hosts, and 600 ms) and their controls held once each.
