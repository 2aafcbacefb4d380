# Epochs and rounds

## Problem

Three things end an order module's reign: a swap, a view change, and its own failure or its
leader's. None may lose or fork a slot, the module may be at fault, and a swap may leave no gap.

## Options

1. **The starting design.** Every one of the three ends an epoch. A forced end is single-decree
   Paxos on the epoch's last slots. Modules with their own elections need rounds in addition, and
   a gapless swap needs a speculative successor log. That is three agreement mechanisms.
2. **One log with rounds.** Only a change of voters ends an epoch. A recovery is a round, and a
   module's election is a round with a lower priority. A swap changes nothing in the log.

We built the second. `Replica`, `SlotLog` and `Election` hold every safety rule, in about 800 lines.

## How it works

- **The turn.** Each slot names the proposer of the next one. A round is therefore a single chain,
  whichever algorithm passes the turn along.
- **The swap.** The turn is offered to whichever order module is bound. Two members may disagree
  about which that is, and it does not matter: both instances feed the same log, and votes are
  cumulative. See [switchover](switchover.md) for the measurements.
- **The grant.** In Paxos the candidate fetches the highest log. Here that log includes blocks,
  which can be hundreds of megabytes, from a member that may die meanwhile. So the candidate *grants*
  the round to the member with the highest log, which appends the opening slot and hands the turn
  back. Nothing is transferred before the round opens.
- **The boundary.** The slot that executes a view change ends the epoch, and later slots are void.
  The view is announced with the first slot of the next epoch, because its decision proves that a
  majority of the new voters hold everything.
- **Learners.** With voters {a} and a joiner b, a one-step join makes b's state transfer stall the
  group, and b's death end it. A joiner is a learner until it has its snapshot.
- **The swap has no coordinator.** The request, each member's approvals and any abort are commands.
  The last approval commits. Nothing has to take over from a crashed initiator.
- **Suspicion moves roles through the log.** A demotion gives the multicast and order modules new
  instances with a new static roster. It is the swap mechanism again, so it is exercised constantly,
  and no algorithm handles membership.

## A limit that we accept

The quorum changes at the boundary slot, one commit round before applications see the view. In that
window, the crashed members must be a minority of the next view too. The simulator found this: a
group of 3 promoted a fourth member, which then crashed together with one of the three. Falling back
to the old view would need proof that the new one never decided anything, which is another
agreement. The window is milliseconds long, and nothing is lost in it.

## What went wrong

The first 600 simulator seeds failed 7 times, never on agreement. The bugs were all in liveness or
at the edges:

| Bug | Found by | Fix |
| --- | --- | --- |
| A removed member left after a 5 s timeout. If the new view was cut off meanwhile, the only copies of accepted messages were gone | Model-labelled review | No timeout. It serves until it is dismissed |
| A learner left at once, while its promotion was in flight. One voter became one of two | Review | It leaves through the log |
| A leader that could send but not receive repeated one Prepare forever, and each one reset everyone's recovery timer | Review | A recovery delays others once per phase |
| Each new coordinator restarted all silence clocks, so frequent failovers postponed an eviction past 5 s | Seeds 499, 532 | Checkpoints carry the silences |
| The first recovery after a lost majority demoted most of the group, leaving no standby | Seed 532 | No demotion while half are unresponsive |
| Learning an old decision restarted the no-majority timer, so sends were refused late | Seed 1863 | A chain carries the age of its decision |
| Running time excludes pauses, so a starved member refused sends late | Seed 1124 | That one timeout uses real time |
| A member two epochs behind asked mostly dead members, one epoch a second | Seed 1598 | It asks the member that just answered |
| Stalls after a partition healed were blamed on the order module, which was rolled back | A real run | A stall counts only if every member was responsive throughout |

The simulator missed the first bug because its network kept retransmitting a dead member's frames.
