# Whose fault it is

## Problem

Six supervisors named a module by its instance, its first instance or its name. A role change replaces instances, so it
restarted the audit and the trial. A fallback of the same name inherited its predecessor's handler time. And one member's
exception rolled back the whole group. Each member now has one `InstallationSupervisor` for each installation, and the
leader's audit and its gauges count by installation too.

## A local fault

| Option | Outcome |
| --- | --- |
| The member terminates | Not built. A bug in the module would end every gateway. |
| The member starts the same instance again | Not built. Its peers rely on the state that it lost. |
| The member runs the fallback alone | Not built. Two protocols cannot talk. |
| The member stops the module, loses its roles, and later asks for a new instance everywhere | Chosen. The group sees what it sees at any join. |

Faults travel in the status reports, so a new leader needs no replicated state. A majority is the wrong threshold: a bug
that only the leader runs into would fail 201 of 400 members in turn. With two hosts it fails two (`FaultAccountingTest`).

## A correct multicast module failed its trial

`host-shared` "delivered 0 of 5 probe blocks" in 12 of 711 swaps on real processes. We first suspected the rule for a member
that writes all probes, and then the lossy index of the shared memory. 228 simulated swaps, with 4 to 100 members and changing
roles, all passed. The cause was found by reading: a trial opened its lanes with a queued request, and frames that had arrived
before the trial ran ahead of it. The store dropped them. A member that gets blocks over the network counts later ones
anyway, but a reader of shared memory stopped at the gap, and a trial repairs nothing. The simulator shows it once members start
the trial up to 10 ms apart.

| Change | Late start | 3% packet loss |
| --- | --- | --- |
| None | Aborted | Aborted |
| Lanes open before any frame | 40 of 40 swaps | Aborted |
| Readers also search beyond a gap | 40 of 40 | 40 of 40 |

## What role changes used to excuse

Restarting the audit at each role change also excused network faults. Without that, 1 of 1,001 random seeds rolled back a correct
multicast module, after seconds of partitions. With the endorser, none of 1,000 did. Discounting the 2 s after a demotion was not built.
