# Members crash between a view's commit and its delivery (open)

**Found by** the simulator, as [a limit of the epochs](../../decisions/epochs-and-rounds.md#a-limit-that-we-accept).

**Symptom.** A, B and C promote D. C and D crash before any application has received the view of four. A and B are a majority of the view that applications know,
but the group stops. A memory-only group ends. One with an archive restarts without a loss.

**Cause.** The quorum changes at the commit, and applications learn of it one commit round later, or one sync later with an archive.

## Why no protocol closes the window

Two promises would have to refer to the last view that any application has received: the group continues after a minority of it crashes, and it
accepts nothing without a majority of it.

Take any protocol, and a run without faults. Some member X is the first to deliver the view of four. Let S be D and one old member, chosen so that it includes X.

| Run | S crashes | The last delivered view | The two survivors must |
| --- | --- | --- | --- |
| 1 | Just before X's callback | Has three members, of which they are a majority | Accept messages |
| 2 | Just after that callback begins | Has four members, of which they are half | Accept nothing |

The survivors receive the same frames in both runs, so they break a promise in one. The same holds if C leaves the view of three, with S = {X}.
Delivering the view *before* the quorum changes only breaks run 2 instead of run 1.

Baton chooses to stop, because continuing is unsafe in general. If A, B and C promote D and E together, then C, D and E are a majority of the new view.
They may be partitioned instead of crashed, and accept messages. A and B cannot tell that from run 1.

## The alternative, and its cost

If a view changes by one member, every majority of the old view meets every majority of the new one, so a protocol could accept either for a while.
That weakens `majority_required`: half of a delivered view would accept messages, as in run 2. It also needs one view change for each joiner, and each restarts the three
modules. The same crashes would still stop the group a few milliseconds later. It was not built.

## What was done

A member that stopped *before* a leave or an eviction was requested no longer counts for the next view ([H33](H33-leave-beside-stopped-follower.md)).

**Tests.** `UndeliveredViewTest.majorityOfTheDeliveredViewContinues` is run 1, and is expected to fail. `groupRefusesSendsAndRestartsWithoutALoss` checks what is promised.

The known issues list this bug as O49, because O10 there names the missed speed targets.
