# A rise of the round trip throttled an almost idle group

**Found by** a model that tested 0.4.0 on real processes.

**How it showed.** The round trip of six hosts rose to 200 ms. For 8 s the group accepted 15 to 60 of 100 messages/s, and refused some.

**Cause.** The target delay follows the minimum round trip of the last 2 s. Until then the late reports looked like slow applications, and the window's floor fell to a few messages. It then grew by a factor of e
in each target delay, which had become 2 s.

**Fix.** A lag within three smoothed round trips with the majority neither lowers the floor nor counts as a stall. The first late report precedes the first long round trip, so the window also remembers the longest lag
that has lowered its floor, and restores the floor once the round trip explains that lag. The window's size still follows the target delay, which excludes queues.

**Rejected.** A reset when the target delay rises leaves the first 2 s. The restoration alone was the first fix: for 2 s the floor fell and returned several times a second, and the pace counted as stalled.
In 8 of 16 seeds the third second then had 60 to 69 of 100 messages, and the test had passed by luck.

**Test.** `FlowControlTest.riseOfTheRoundTripDoesNotThrottleALightLoad` fails without the fix. A sweep of 3, 6 and 12 members with rises to 100, 200, 320 and 600 ms, with and without the archive, counted 526 refusals before
and none after. The finder's script passed with the first fix: the longest wait was 0.8 s.

**Cost.** If the applications are slow and the round trip also rises to a third of their lag, the senders get the idle window once more. On congested links, a stall is detected up to 1 s later.
