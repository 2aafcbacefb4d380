# Counting the runs that a multicast module loses

## Problem

The comparison saw only the runs that arrived (W33). The opposite error is worse: a correct module must not fail for what the network, a view or an overload does.

| Option | Outcome |
| --- | --- |
| Count the copies that are sent and received, end to end | Not built. A trial's lanes have no repair, so a cut link or a reset connection would refuse a correct module. Above 16 nodes no round has all counts |
| Audit each node's share of resent batches | Not built. Correct modules cause resends beside a slow writer, and a trial has none |
| Stop excusing throttled senders | Not built. Their blocks queue under any module |
| Match the module's input with its appends, on each node (chosen) | No other host has a part in it, so it needs no excuse for throttling. It works in the trial and live, and at level 2 |

A batch counts only once a later one has been appended, so a module that queues its batches in an overload loses none. It counts after 2 s, twice the latency that a request can declare,
and not if its instance is replaced meanwhile. A module that stops altogether is found by the silence of its trial, and live by the audit of bypasses.

On real processes (three hosts, 900 messages/s), a module that loses one run in five was refused in its shadow. One that starts to do so after its commit was rolled back 7 s after the commit.

Blocks that are appended and then forwarded to only some nodes are still not counted in a trial.
