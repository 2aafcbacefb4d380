# A rise of the round trip throttled an almost idle group

**Found by** a model that tested 0.4.0 on real processes.

**How it showed.** The round trip of six hosts rose to 200 ms. For 8 s the group accepted 15 to 60 of 100 messages/s, and refused some.

**Cause.** The target delay follows the minimum round trip of the last 2 s. Until then the late reports looked like slow applications, and the window's floor fell to a few messages. It then grew by a factor of e
in each target delay, which had become 2 s.

**Fix.** The window remembers the longest lag that has lowered its floor. It restores the floor as soon as three smoothed round trips with the majority exceed that lag.

**Rejected.** A reset when the target delay rises leaves the first 2 s. A higher threshold for lowering comes too late, because the first late report precedes the first long round trip.

**Test.** `FlowControlTest.riseOfTheRoundTripDoesNotThrottleALightLoad` fails without the fix. A sweep of 3, 6 and 12 members with rises to 100, 200, 320 and 600 ms, with and without the archive, counted 526 refusals before
and one after. That one was at 600 ms with 12 members, and was not examined.

**Cost.** If the applications are slow and the round trip also rises to a third of their lag, the senders get the idle window once more.
