# Repetitions and fenced messages used up a sender's credit for good

**Found by** accident. A planted bug of named senders, which only lets more sends through, was reported as found, but by `no_deadlock`:
one member had 61 of 143 messages pending after 60 s. The planted bug could not explain a stall, so it had only shifted the schedule onto a real one.

**Cause.** A sender's accepted cost is kept by range of indexes, until the pace passes the range's start. A dropped run takes no index, so its range
is empty and starts at the group's last index. Only a later message moved the pace past that. In an idle group, a gateway that resent more than
one window of its log therefore never got credit again. Under any other load, the next message hid it, as in all scripted tests.

**Fix.** `CostLedger` releases an empty range once the pace has reached it. `NamedSenderTest.idleGroupConfirmsMoreRepetitionsThanOneWindow` fails without that.

**Lesson.** Read which check has found a planted bug. The test accepts any.
