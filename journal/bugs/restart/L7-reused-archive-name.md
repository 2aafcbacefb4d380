# A lagging member skipped a message after its source archive was rebuilt

**Found by** a model-run test of storage.

**How it showed.** All files of an archive member were deleted while another member was reading from it. The reader got
index 474 after 472, and stayed in the view. After such a deletion, the member also never copied the history again.

**Cause.** The serial number in an archive's name came from the files on disk, so the rebuilt archive got the old name.
The exporter's bookmark, a name and an offset, then applied to a copy whose records have other offsets. The reader took
the bookmark's position on trust, so every later check compared a value with itself. The backfill recognized a new
archive only by its name.

**Fix.** Four independent changes:

1. A name ends with a tag from the member's id and the time, so it is never reused.
2. A bookmark points at its entry's record, which the reader verifies. Unique names alone would not do: history that
   was trimmed can be copied into the same archive again.
3. Decoding an entry checks that its messages span exactly the indexes since the preceding entry. That covers catch-up,
   the replay of a restart and `archive read`.
4. Delivery checks that each index is the next one, and otherwise fails the member before the callback.

**Cost.** One comparison per message, and one more record read per fetched batch. Neither was measured.

**Tests.** These fail without the fix: `HistoryTest.historyIsCopiedAgainAfterAllFilesWereDeleted`,
`ArchiveStorageTest.bookmarkOfAReplacedSegmentSkipsNoEntry` and `DeliveryQueueTest.repeatedOrSkippedIndexFailsTheMember`.
The first passed on the old code under traffic, and failed only once the group was idle.

**The reproduction script** waits for a file of the old name pattern, so it needs `*_000000002[m-]*.snapshot`. A second model-run check found that this was not
enough: the script must also recognize the copied segment by its first index, or the reader continues for 40 s first. With two CPUs of its own, it then failed on ad1cc13 and passed on ae979b0f,
in one run each. Beside another case on those CPUs, it passed on ad1cc13 twice.
