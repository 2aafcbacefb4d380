# Services that jars define

## Problem

A module could use only a fixed list of services. An engineer who split Raft into a broadcast and a `Consensus` service found no arrangement that
loaded, and the documented interceptor was not in the SPI. The replacement of a provider usually arrives in a second jar, a week later.

## Where the modules are in the state

| Option | Verdict |
| --- | --- |
| A fourth `ModuleKind` | 57 files use the enum, and each kind has one installation, so it would hold one provider |
| A table of installations by service | Each needs its own fallback, fault reports, trial and `awaitsStart`, and a rollback must keep the set consistent |
| **Components inside `ModuleSpec`** | Chosen. A kind's modules are one value, so the fallback, the rollback, the history, the retention of jars and the restart needed no new rule |

A request names all modules of the kind, and `DeploymentEditor` keeps the instance ids of those that are unchanged. A request that is a patch would
avoid a lost update between two operators. We rejected it because a signature would no longer say what runs, and a repeated request could mean something else.

The price is coarse containment: a component's fault stops and rolls back the whole kind, and a trial runs a throwaway copy of all of it.

## Identity across class loaders

| Option | Verdict |
| --- | --- |
| The caller's loader is the provider's parent | A provider would have to be loaded again for each caller, and a provider's provider needs a chain |
| A shared loader for service packages, by name and version | It needs a rule for which classes belong to it, a version that people maintain, and a lifetime of its own |
| **A copy in each module, matched by structure** | Chosen. The stack routes one untyped `Bridge`, and arguments pass through `Codec` |

No module holds another's classes, so a replaced jar is collected while its caller runs, and a caller cannot change an argument after the call.
The stubs are `java.lang.reflect.Proxy` classes, because `HandleGenerator` defines its classes in the stack's loader. We did not measure a bridged call.
The built-in `raft` and `multi-paxos` join the two halves directly, and pay nothing for it.

A factory declares its services, although [the service model](service-model.md) rejected such a list. The check must precede the trial, on followers too,
and a constructor cannot run there under supervision. The list cannot drift unnoticed: the stack refuses a service that is not in it.

## The switch point of a consensus stream

The literature's protocol orders a marker through the old provider, and switches when it is decided. That needs the old provider to work, so a rollback
would need a second mechanism, and the stack cannot write a marker for a service that it does not know.

Each node therefore switches when it executes the commit. Nodes are then at different points of the old provider's stream, which is harmless for the same reason
as in a swap of the whole module: only the leader's output enters the log, and the stack skips repetitions. `onProviderReplaced` separates the two streams of
notifications exactly. It cannot do so for requests, because a queued one is resolved when it leaves the queue, so a repeated request may arrive twice.

We considered offering all unreleased blocks to the running main module again, so that a caller needs no code for swaps. That breaks the ascending order of offers
for a module with state. `module verify` finds a caller that loses its outstanding requests instead.

## Finding a module that does not agree

`sequencer` outputs its order of arrival on each coordinator, by design, and so does a Raft that skips consensus.

| Option | Verdict |
| --- | --- |
| Check only on request | The broken Raft keeps passing by default |
| Check only modules that send messages | `rotating-sequencer` sends and may differ, and a broken module without a channel passes |
| **Check by default, with `promisesAgreement`** | Chosen. An unchanged jar of the sequencer's kind needs `--allow-disagreement` |

The check looks for two runs in opposite orders, not for prefixes, because a lagging learner skips entries and a new coordinator misses offers. It ignores a run
that a participant has output twice, and ends before the swaps of components.

## SPI 1

A stored module that no node can load is rolled back already, down to the founding module. Only the deletion of its file was wrong. `keptJarHashes` keeps the files of any
inherited module that failed everywhere. Scanning each jar for the removed types before its deletion needs no state, but would read up to 64 MiB on the archive's thread.

## What went wrong

- Raft postponed a follower's election whenever it saw a higher term, as our Paxos does. A candidate with a stale log then kept the only electable one waiting for 10 s.
  Seed 191 of `ConsensusOrderTest` found it.
- The command first kept the active components for any main module that declared a service. On real processes, a swap between two unrelated examples carried the
  first one's provider and interceptor along. They now stay only if the new module requires one of their services.

## Measurements

Latency was not measured. The last two runs had three members in one node, on 4 CPUs that other builds shared, so their consensus had a committee of one.

| Run | Result |
| --- | --- |
| Simulator, 5 nodes, 20 swaps of Raft, Paxos and an interceptor under load | No missed deadline, and no new live instance of the main module |
| Simulator, those swaps under the random faults of 40 seeds, half with the archive | No violation |
| Three processes on three hosts, light load, five swaps with a kill during one (`ModuleProcessTest`) | All completed, and the archives have each accepted message once |
| Processes, 10,000 messages/s, 40 swaps between Raft and Paxos | All completed. The main module kept its id, and missed no deadline |
| Processes, 100,000 messages/s, memory-only, 20 swaps of the manual's provider | All completed, and the rate held. One takeover occurred, whose cause we did not examine |

## Open

- A new main module restarts its providers. Only components are replaced alone.
- A service is private to one kind, so a detector cannot provide one to an order module.
- The members' history files omit components, and scenario files cannot name them.
- If the only coordinator with the latest Raft entries crashes, and two other voters of a committee of five hold them, no standby can win. The ordering deadline then replaces the instance.
