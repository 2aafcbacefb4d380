# Members without state

## Problem

`takeSnapshot` wrote nothing by default, and `restore` ignored its input. A plain `baton member`, or a
lambda, could join a group with state, drop the snapshot, and later donate or archive an empty one at
index N. A joiner, or a group restarted from that archive, continued from an empty state. Restarting a
stateless member on a stateful data directory was worse: its new archive replaces the old one.

The first answer was a warning in the docs, a header in the order book, and a ban on empty snapshots in
the local socket. Each protected one application, and only by failing after the state was lost.

All six cases of `StatelessMemberTest` failed on that code. In three, a member that discards the state
joined or restarted the group. In the other three, the empty snapshot reached `restore`.

## Options

Only the last was built. None affects the data path.

| Option | Assessment |
| --- | --- |
| Mark each snapshot as stateless, and refuse to restore it | Too late: three stateless archive members leave no archive of the state, although messages were accepted as durable. |
| Admit stateless members, but never as donors or archive members | Would allow a plain daemon as a tie-breaker. But such members can be a majority that evicts the last copy of the state, and donor selection, archive policy, acceptance and the restart census each need a new case. |
| A state name in `MemberConfig` | Also separates two stateful applications, as the group name and credentials already do. Its default would be equal everywhere, so it is not safe by default. A version in it would block rolling upgrades. |
| A second interface with abstract `takeSnapshot` and `restore` | No reflection, but it breaks every application, and a socket session learns the answer at run time. |
| **One bit, fixed by the founder, checked at admission and when a data directory is opened** | Chosen. |

## Design

The join request and the member record carry `Application.hasState()`. Every member has passed one of the
two checks or is the founder, so each compares with its own bit, and `GroupState` needs no field. A
refused joiner causes no view change and records no view, so its directory can still found a group.

The default asks by reflection whether `takeSnapshot` is overridden. A wrapper that forwards every callback
to a stateless application defeats that, and the daemon had such a wrapper. So the defaults no longer
pretend: `takeSnapshot` throws, and `restore` throws if there are bytes to lose. This also catches an
application that implements only one of the two.

## Limits

A group cannot gain state through a rolling upgrade, because no member has the state at index N. Two
different stateful applications in one group are not detected.
