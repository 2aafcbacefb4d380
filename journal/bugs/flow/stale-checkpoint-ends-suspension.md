# A crashed leader's last checkpoint ended the suspension of slow modules

**Found by** `SlowModuleTest.crashIsRemovedWithin5sAlthoughTheSurvivorsStallInTurn`, after an unrelated change had shifted its timing. One of 200 seeds failed, which
was the test's own. None of 200 had failed before that change.

**How it showed.** Two members crash while every module hangs on the three survivors. The crashed ones were still in the view after 5 s.

**Cause.** After a long stall, swappable modules stay suspended until a checkpoint expects no eviction. In the trace, the next modules hung as soon as the recovery was decided. That fits a
checkpoint that the leader had proposed just before its crash, and that the recovery adopted.

**Fix.** The suspension ends only after such checkpoints have arrived without a stall for 240 ms.

**Cost.** Modules stay suspended about 300 ms longer after an eviction, if they had stalled the member.
