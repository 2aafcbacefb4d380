# The sends of a lagging node reached the others seconds late

**Found by** a model that ran `forty_hosts` on 40 machines, two of which were short of CPU time.

**How it showed.** Their nodes lagged by 1 to 4 s, and skipped every 5 to 6 s. Their own messages reached everyone 2 to 5 s late, in a sawtooth that followed the skips, and so set the p99 of all 400 members: 2.8 s.
Once they were 20 s late, during six takeovers on one host. From the rates we infer that one sender of about 15,000 messages/s was nearly stopped, and filled its send buffer.

**Causes and fixes.** [The decision](../../decisions/late-senders.md) has the options. The times are the longest latency at the leader in each test of `LateSenderTest`, whose node gets its blocks 3 s late.

| Cause | Fix | Before | After |
| --- | --- | --- | --- |
| A late sender's limit was twice what it had sent in the last 140 ms. If a release took over about 280 ms, the limit shrank to the allowance, which with 400 members is about 200 messages | The limit follows its recent peak beyond the pace | 359 ms | 3 ms |
| A starved delegate spent each turn's budget on its input, and then took only one run from each follower's ring | It takes 4 MiB of cost whatever the budget. A starved leaf also compresses them within that turn | 1,984 ms | 43 ms |
| A successor reported only after it had executed a slot, so its senders got no release until it skipped. They also repeated everything that the node had not executed, ahead of their new messages | It reports from its start, and released runs are not repeated | 4,341 ms | 87 ms |
| A sender below half of the allowance got a release only once it had to wait | Its node gets one for each checkpoint | 106 ms | 2 ms |
| The send buffer kept ordered messages until the node had executed them | A release frees them | Refusals | None |
| The outbox found a lost run only when it had executed the slots that lack it | The releases advance its timeout | 4,150 ms | 760 ms |

`SendCreditTest` checks that the limit at most doubles with a release, and stays within the share.

**Wrong guesses.** The 20 s began just after a swap to `mesh`, which was suspected first. The logs showed the takeovers instead, and a lagging node uses its multicast module only to pick a writer.
With control frames that were only 150 ms late, the old limit passed the test: it carries twice the target delay. The rings showed only on real processes, after the other fixes: a sender had its whole share in flight, and each release freed about one run.

**Cost.** A late node with quiet senders gets ten more control frames a second. After a loss, it repeats every batch that is not released, within the share, and not only the lost ones.
A lagging member can have more unaccepted bytes than `sendBufferBytes`, though not in memory.

**What remains.** The wire is unchanged, so a level-2 group has all of it on its new members, and the releases for quiet senders under a new leader.
A client of the local socket still counts its own unaccepted bytes against the send buffer. Futures stay limited to 262,144.
