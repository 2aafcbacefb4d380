# H110: joiners of a restart were evicted for slots that make no callback

**Found by** a model that restarted 400 members on 40 machines. Three joiners had restored a snapshot at slot 128, and were evicted because no source retained the next slot.

**Cause.** Until its first view, a generation's slots need no sync, and only its nominees archive them. At slot 130 the leader replaced all seven, as it does once 24 nodes vote, and the view came 2 s later.
A replaced nominee is no former archive member, so nobody asked it. The joiners' nodes then skipped, which put all of their unconsumed slots into the gap.

**Fix.** Those slots make no callback, so no reader needs them.

- An archive that starts before the first view continues a reader at any earlier slot. It did that only for a reader at slot 0. This part also serves readers of 0.4.0.
- A gap ends with its last slot that makes a callback, and a skip within a provisional generation leaves none. Otherwise a gap could end before every archive's start.

Listing the replaced nominees was rejected: that list also selects the directories that a restart waits for, it would need level 3, and a nominee whose disk has failed has nothing.

**Tests.** `ProvisionalGapTest` fails the founder's disk, which makes it the replaced nominee. `StreamConsumerTest.slotsOfAProvisionalGenerationLeaveNoGap` and `droppedSlotWithoutACallbackLeavesNoGap` cover the second part.
A first attempt with 26 members did not show the bug, because the simulator commits the first view before the replacement.

**Cost.** A source that lacks a requested slot reads the first entries of its earliest archive.
