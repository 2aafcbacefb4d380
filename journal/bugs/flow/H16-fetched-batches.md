# H16: batches from the history filled the heap

**Found by** a model that tested 0.4.0 on real processes. An application consumed a tenth of 1,000 messages/s of 200 bytes, and its heap of 48 MiB was full after 100 s.

**Cause.** [The backlog's limit](H16-retained-block-overhead.md) worked, but the batches that bring the dropped slots back were limited only in stored bytes. They double up to a 32nd of `retentionBytes`, here 3 MiB.
An entry with one small message takes about 1.5 kB of objects, and a reader and a backlog hold up to five batches.

**Fix.** The objects of a batch may take a twentieth of the heap, and at least 2 MiB. Each decoded batch gives the size of the next request. If the entries become smaller, the decoding stops at the limit, and the rest is fetched again.

**Failed first.** Batches of at most a 256th of the heap, in stored bytes, needed no feedback. They also shrank the batches of large messages, and two laggards of `LostGapTest` then installed a view 27 and 37 ms too late.

**Test.** `RetainedMemoryTest.batchesFromTheHistoryFitTheHeap`. Before the fix, 4,936 small messages arrived at once in a heap of 8 MiB. The script that showed the bug passed once, for 160 s, and so did its control.

**Cost.** With small messages and a heap below about 1 GiB, the batches are smaller, and only one is read ahead.
