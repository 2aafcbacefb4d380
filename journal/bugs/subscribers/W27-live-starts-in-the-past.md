# W27: `live()` starts in the past

- **Found by** a model that tested 0.4.0 on real processes. An archive lost its network for 0.9 s, and a subscriber on its host got up to 167 messages that
  other members had delivered before `subscribe`. With paused delegates it was 5,285.
- **Cause.** The answering archive bound `LIVE` to its own end. Its only guard was that some slot had become durable there within 1 s, which holds for any lag.
- **Fix.** The archive requests a read barrier for each `LIVE` request, and answers once the slots before that barrier are durable in its `HistoryFeed`.
  Only the subscriber's timeout, which doubles, ends that wait. The wire is unchanged, so it protects level 2 at each upgraded archive.
- **A regression.** The first version ended the wait when nothing had become durable for 1 s, and each retry requested a new barrier. A model that tested it showed that
  no live subscriber started with syncs of 1.4 s. `ReaderTest.liveSubscriberStartsWhileEachSyncTakesOver1Second` shows it.
- **Rejected.** `Member.readBarrier` completes on the delivery thread, so an archive with a blocked callback would have served no live subscriber.
  Asking a majority of the archives for their ends needs a connection to each, and they learn of durability later than the fastest member.
- **Tests.** `ReaderTest.liveSubscriberOfACutOffArchiveStartsAfterEveryDeliveredMessage` starts after index 65 instead of 91 without the fix.
  `liveSubscriberStartsAtAnArchiveWhoseCallbackBlocks` guards the rejected design. Random runs with readers now check live starts too; seeds 1 to 4 did not find this bug.
- **Cost.** One barrier for each live start, which fails without a majority. Each durable slot adds one store and one check of an empty queue.
- **Rerun** on real processes: the script and its control held once each, with four subscriptions under the fault.
