# Model checking the log and the restart

## Problem

The log is not a textbook protocol. The turn passes from slot to slot within a round, a round is
granted to the highest log instead of fetched by its candidate, votes wait for blocks, and an epoch
ends in the middle of a decided chain. The restart from disk is Paxos over a configuration that
changes. The simulator samples schedules of the real code; a model checker visits all schedules of a
small instance. `model/log.pml` and `model/restart.pml` are the models, and `model/check` runs them
with Spin 6.5.2.

## What is checked

| Property | Meaning |
| --- | --- |
| `oneSlotPerPosition` | No two different slots have the same round and index. |
| `agreement` | One slot per index is chosen, members decide only chosen slots, and nobody executes a void slot. |
| `durability` | A majority of its epoch's voters holds each chosen slot with its blocks. |
| `viewHandoff` | After any crashes that leave a majority of both views, and with every removed member gone as early as allowed, a survivor can serve the end of the old epoch or the old voters can decide it again. |
| `deliveredSurvives` | A generation that replays or delivers anything has all that any earlier one ever delivers. |
| `restartCompletes` | If all disks answer, they hold a snapshot and the required history. |
| `singleGroup` | Once a generation is settled, no earlier one has a majority of unfenced voters. |

All searches below are exhaustive (no bitstate hashing, no partial order reduction), and found no
violation. The rows marked "large" run with `model/check --large`.

| Model | Bounds | States |
| --- | --- | ---: |
| log | 3 voters, 1 election, log length 3, 4 proposals, paged chains | 1,504,564 |
| log | 3 voters, 2 elections, length 2, 4 proposals, paged chains | 1,172,246 |
| log | order module swap, length 3 | 942,008 |
| log | swap and 1 election, length 2, 3 proposals | 1,073,796 |
| log | view {0,1,2} to {2}, 1 election, 3 proposals | 2,395,303 |
| log | view {0,1} to {1,2}, 1 election in each epoch, 4 proposals | 747,873 |
| log | view {0} to {0,1,2}, 1 election in the new epoch, 4 proposals | 107,948 |
| log, large | view {0,1,2} to {2}, 1 election, 4 proposals | 6,207,027 |
| log, large | 3 voters, 2 elections, length 3, 3 proposals | 13,097,217 |
| log, large | view {0,1,2} to {1,2,3}, no election, 3 proposals | 2,365,524 |
| restart | 4 disks of which 1 is faulty, 2 restarts, 1 message | 660,674 |
| restart | 1 restart, 1 view change to 2 or 3 voters | 513,015 |
| restart | 1 restart, 1 change between disjoint views of 2 voters | 384,559 |
| restart | 1 restart, 1 change of 2 archive members, 2 messages | 1,486,710 |
| restart | no faulty disk, an interrupted forced restart between 2 others | 1,181,804 |
| restart | no faulty disk, 2 restarts with any hung disks | 539,228 |
| restart | a force with any answers and hung disks, after a proposal | 351,825 |
| restart, large | 1 restart with any hung disks, 1 change between disjoint views | 4,039,750 |
| restart, large | an interrupted force with any answers, whose disk may hang later | 5,156,971 |
| restart, large | 2 restarts, 2 messages | 102,609,750 |
| restart, large | 1 restart, 1 view change to any voter set | 35,215,236 |
| restart, large | 2 restarts, 1 change between disjoint views | 14,579,261 |

Views of two voters look degenerate, but they are the cheapest way to get disjoint majorities, which
is what breaks reconfiguration protocols.

Each of 17 planted bugs (the `BUG_` switches) must violate a named property, or the check fails.
`model/check` took 100 to 126 s (about 190 s of CPU time) with two processes on a heavily loaded machine.

## Making the search small enough

- **Messages in channels** were not tried. With loss, duplication and reordering, the set of messages
  that can still arrive only grows, and it follows from the slots that exist. So a member may merge
  the chain of any slot and learn any chosen position at any time. This also makes the order module
  as adversarial as its interface allows.
- **Crashes are not steps.** A crashed member is one that is never scheduled again. Durability and
  the handoff are predicates over every minority, evaluated in each state.
- The first version did not finish 1 election with 4 proposals in 30 s (2.65 million states, at about
  90,000 states/s). Three reductions, applied together, brought it to 1.27 million states in 9 s:
  choosing a slot's successor when somebody takes the turn, dropping promises that are lost (they
  only keep their sender from acting), and dropping chain variants whose effect another one has. They
  were not measured separately. The swap bounds keep the explicit successor and the single-slot push.

## What it found

- **A vacuous check.** The swap bounds first passed with 312,238 states, and two planted bugs passed
  too. The old order module was never offered the first turn, so round 0 had no proposals. Only the
  planted bugs showed that.
- **No agreement or durability bug in the log.**
- **A timeout for removed members is unsafe.** They used to terminate 5 s after their removal if no
  dismissal came. Reading the code found it, the simulator confirmed the loss of an accepted message
  with no crash, and it remains as `BUG_DISMISSAL_TIMEOUT`.
- **The first restart design was incomplete.** It fenced the last view and its prepared successor, and
  took the longest archive. Four rules were missing, and each became a planted bug of that model:
  - The prepared successor needs an archive majority too (`BUG_IGNORE_PREPARED_ARCHIVERS`).
  - Fences are only the first phase of Paxos. The old views must record the new one before it accepts
    anything (`BUG_SETTLE_WITHOUT_OLD_MAJORITY`).
  - An interrupted restart must keep every unsettled view in its record (`BUG_FORGET_UNSETTLED_VIEWS`).
  - Archives compare by generation, and then by length (`BUG_CHOOSE_ARCHIVE_BY_LENGTH`).

## Hosts with several disks

The [rule for a view on one host](../bugs/restart/L14-old-copy-of-a-host.md) entered the code without a model, as the host margin and the seeds had before. A model-run review found that gap.
`restart.pml` has four disks, and the margin first matters with six: five voters, of which two share a host, and a later view with a majority among the silent ones.
So `hosts.pml` is a model of its own, with one view change and no messages. The restart is a predicate over every set of answers, and adds no states: the largest search has 19,889.

It found no bug. It reproduces the documented limit of a host that has a majority, and shows that one restored directory, or seeds among the later members, avoid it.
Each of the three rules is necessary, and so is the record of the member that confirms a view on one host.

## What the models do not cover

- They are written by hand. Nothing checks that the Java code refines them; the simulator tests the code.
- Liveness and time. A leader that could send but not receive once stalled the group without limit,
  and no property here can see that.
- More than 4 members, 2 elections, 2 epochs or 3 restarts, and a swap together with a view change.
- Lanes, the delivery filter, block release, log compaction, snapshots, admission, and the trial and
  approvals of a swap. A slot's blocks are one flag per member.
- A member executes a slot as soon as it can, so a delay before execution appears only as a later
  decision. Each election has its own round number by construction.
- In the restart: torn writes and corrupt segments, several identities in one directory, view changes
  within a generation that is not yet settled, messages on a host with several disks, and a forced restart
  that takes effect.
- Speculative start of the next epoch, which Baton does not need: a swap continues on the same log.
