# O55: a delegate's wrong clock aborted every signed swap

**Found by** a model that tested 0.4.0. It left no script.

**Symptom.** A delegate whose clock is 20 minutes ahead finds every signature expired. If its node has most voters, each swap aborts after 20 s, although the other clocks should overrule it.

**Cause.** A node sent its followers' approvals only once the delegate had loaded the modules, and that delegate loads them only once half of the voters have approved.

**Fix.** Before the trial, a delegate that has only found the signature expired sends the approvals of its prepared followers. It never approves for itself.

**Test.** `SwapRequestTest.followersOverruleTheClockOfTheirDelegate`. Not run on real processes.
