# W26: one stale seed ended a subscription

**Found by** a model that tested 0.4.0. One of four seeds led to another group, and subscriptions ended as `OTHER_GROUP` or `REFUSED` although their group was healthy, or only restarting.

**Cause.** `SourceSearch` took the list of archives from any reply, so the other group's archives became the sources, and all of them agreed. Without a list, the failure of any one seed counted.

**Fix.** Only entries, and failures that follow the check of the position's group, name the sources. Other replies only add addresses to ask.
Without sources, every seed must have failed. With sources, the seeds are still asked before a refusal counts.

**Cost.** A subscriber with a wrong credential or position keeps trying while one of its seeds is unreachable. Its status and its log name the refusal.

**Test.** `SourceSearchTest`.

**With a dead seed**, a later model saw `tail --from` exit with 3 instead of 2, and name only its last attempt. The exit code is right: the dead seed may be the position's own group, so the subscriber cannot call the start bad.
The message was not. The status now keeps the last member's answer beside the last attempt's failure. `SubscriberStartTest.statusNamesTheRefusalAlthoughASeedIsDown` fails without that.
