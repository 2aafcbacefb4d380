# H86: polls saturated the founder, and a large group did not restart

**Found by** a model that tested 0.4.0 on 40 machines. 400 idle members took 83 s and reached generation 16. With state, they had not
restarted after 132 s. A second model reproduced it on one machine, with 103 members whose archive members ran with `-Xint`.

**Cause.** Every waiting member asked all archives and applied to the founder at fixed rates, without waiting for an answer: about 85 frames per
member and second at the founder. Each also opened one more connection every 100 ms. The backlog then passed two fixed timeouts. After 2.5 s
the founder's status expired and another archive raised the ballot, and after 3.5 s without a lease the members of the provisional generation terminated.
Members that had asked only a few others printed their own tally, which suggested a force.

**Fix.** [The decision](../../decisions/restart-polling.md) has the options.

- `RequestThrottle` keeps one inquiry, application, proposal and stop outstanding for each destination. A changed status is sent at once.
- `PollTiming` derives the interval and the expiry from the view's size and from the failed attempts. The interval also grows with the response time.
- The search through all addresses stops while a candidate or founder is known.
- Lost ballots back off, and a provisional generation outlasts its lease while its members answer.
- A member that does not ask everyone repeats the candidate's verdict. A directory that has answered but not promised is no longer called missing.

No quorum rule and no message changed, so `model/restart.pml` is unchanged.

**Test.** `LargeRestartTest`, all five cases of which fail without the fix.

| Run | 0.4.0 | Fixed |
| --- | --- | --- |
| 103 real members, archives with `-Xint` | No view in 60 s, about 10,000 connections | First view after 12, 15 (after a shutdown) and 16 s, with 1,561 to 2,273 connections |
| Simulated, 100 members, 400 us per frame | No view in 60 s | 7 s |
| The same at 60 us | 4 s, 55,516 frames | 4 s, 21,044 frames |
| Simulated, 400 members, 100 us per frame | No view in 60 s | 7 s |

**Cost.** A candidate whose machine dies silently is replaced after 8.2 s in a group of 400, and not 2.5 s. A host that returns from a partition
is asked again within 0.8 s in a small group, and not 0.1 s.

**Limit.** 100 simulated members restart in 11 s at 800 us per frame. At 1,500 us, generation 2 stays alive but reaches no view in 90 s: the node-level
traffic of ten nodes alone takes about half of the founder's thread.

**Wrong guesses.** The first version took 20 s for 400 simulated members, and the handshakes looked like the cause. The throttle was keyed by `Peer`, whose
equality is its id, so all unidentified addresses shared one request. It also delayed a learner's move from a crashed node, because the leader does
not answer an admitted learner: `SharedNodeTest` found that.
