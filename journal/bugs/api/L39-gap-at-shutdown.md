# L39: a member reported a shutdown's last index, which it lacked

**Found by** a model that tested 0.4.0, by reading. Its pauses of 2 and 3 s on real processes did not show it. Reproduced in the simulator only.

**Symptom.** A follower's application is blocked while the group shuts down. The follower terminates with its backlog in the node's log. The host's standby learns of the end a second later,
takes over, and finds the log short. The application stopped at index 19, and was told "the group was shut down after index 95".

**Cause.** `Lifecycle.depart` defers an orderly end only for a gap that already exists, because "a group that has shut down writes nothing more". A node that still runs can overrun the backlog later,
and `DeliveryQueue` then reported the cause that had been chosen before.

**Fix.** The cause is checked at the last callback. With a gap, it becomes the documented incomplete shutdown, and names the last delivered index.
A leaver cannot get there: it defers its end while any of its slots is in the log.

**Not done.** Delivering that gap. The archives have ended by then, and a terminated member that pinned its backlog could stop its host's log. The restart brings the messages.

**Wrong guess.** A pause of the delegate at its end did not show it. That delegate terminates in its first turn, and an overrun needs two ticks.

**Test.** `GroupShutdownTest.memberThatIsOverrunAfterItsEndNamesItsGap`.
