# Shutting down the whole group

## Problem

The only orderly stop was a leave of each member. It ends in a view of one, the source of L13, L19, L22 and H46, and it takes a view change and often a change of the archives per member.

## Design

Two commands change a phase in the replicated state, so a new leader continues without any state of its own.

| Phase | Entered by | Effect |
| --- | --- | --- |
| `DRAINING` | `Drain`, which the requester repeats | Each member closes its send buffer, as for a leave, and reports when all its sends are accepted |
| `STOPPED` | `Stop`, once every voter has reported that, and knows that a later slot is durable | The view is sealed. Each member ends 1.5 s later |

`model/shutdown.pml` has 221,000 states without a violation. Each of its four planted bugs is found: a stop before all refuse sends, before all have the last message, in a later epoch, and a view change after the stop.

| Rejected | Why |
| --- | --- |
| One command, after which the delivery filter drops all runs | Sends in flight would end as unknown, although nothing failed. It also adds a rule to the message path |
| Freezing the view at the first command | A crash of an archive or of a sender would then block the shutdown for good |
| Reusing the report's `leaving` flag | The policies for archives and learners react to it, and would move roles during the drain |
| Waiting until the applications have consumed everything | A terminating member delivers its queue anyway. Only a backlog that needs the archives has to wait |
| Acknowledging `Stop` | The last acknowledgement can always be lost. The delay covers a tolerated pause, and a member that loses its majority while it drains ends by itself |
| A signed request, as for a swap | A swap's signature protects against running foreign code. Any member can already stop a group, and `forceRestart` has no signature either. The command needs an operator's certificate |

## What it does not cover

A member that is cut off before it learns of `Drain` is evicted, and tries to rejoin. With a data directory it then waits for the restart.
