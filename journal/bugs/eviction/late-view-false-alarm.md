# The checker took a late announcement for a commit without a majority

**Found by** `--archive` seed 702445 at d65abc1, the only failure in 3,000: "committed view 7 without a majority of view 6".

Five of seven members committed the removal of two crashed ones. Two more crashed 60 and 130 ms later, before the view was durable. The
other three were a majority of the new view, and announced it after 4.6 s of network faults. The checker allowed 1.5 s.

**Wrong guess.** That late votes had decided the view. A print of every tally showed that the five were already the voters.

**Fix.** The bound does not apply if every removed member had stopped at least 1.5 s before the outage, and the new view has a
majority. An outside observer cannot tell that case from a correct one. A minority that removes partitioned members, or crashed ones
in two steps, is still reported: `MembershipCheckTest` has both sides.

A second false alarm came from `--archive --members 3` seed 3. A group had shrunk to one member after an outage, and refused sends as
[documented](../restart/L13-last-member.md), which the check of the resumption did not know. It now skips a view of one. The simulator still demands progress of a memory-only one.

**The allowance is gone.** It also passed a minority that removes long-dead members. The simulator now samples every 100 ms which removals any member has
executed, and the checker judges a view by that time. Runs on real processes have no commit times, and get the strict rule: a false alarm there is cheaper than a missed fault.
