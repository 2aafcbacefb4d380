# A joiner that lagged by 5 s never entered the view

**Found by** model-run tests of the nodes and of stress.

**How it showed.** After a restore of 6 s, a joiner that consumed slightly less than the group's rate was neither in the view nor terminated.

**Cause.** `LearnerPolicy` promoted a learner with over 5 s of lag only while the group was throttled. The documents promise 3 s after the restore.
A learner that hung in its first callback also escaped the voters' 10 s limit in this way.

**Fix.** The condition is gone. The member is then judged like any voter that lags.

**Test.** `CatchUpTest.joinerThatCannotCatchUpEntersTheView`.
