# What a swap costs a member

## Problem

In the simulator a [switchover](switchover.md) has no gap, but on real processes a swap raised p99
latency to 885 ms. The target allows 5 ms more than without the swap.

## Profile

CPU milliseconds of one member in the second after the request, from async-profiler at 1 ms. One run
with 8 members, 100,000 FIX messages/s and no `Baton.warmUp`. "Linking" is the protocol thread's time in
class loading, call site resolution, code generation, deoptimization and logging. It comes in several
stalls, one or more per phase; we did not measure the longest one.

| Swap of the order module | JVM | Linking | Background threads | C1 | C2 |
| --- | --- | --- | --- | --- | --- |
| First, built-in | Default | 51 | 18 | 69 | 251 |
| | AOT cache | 19 | 19 | 41 | 56 |
| | AOT cache, C1 only | 35 | 20 | 59 | 0 |
| Back to code that has run | Default | 3 | 3 | 12 | 29 |
| First jar | Default | 28 | 40 | 44 | 245 |
| Second jar | Default | 17 | 29 | 24 | 89 |

The swap protocol itself is cheap. The cost is the first execution of code, and the compilation that
follows. Signatures were a wrong suspect: they take a few milliseconds, off the protocol thread.

## Options

| Option | Result |
| --- | --- |
| Swap built-in modules in a private group before joining (`Baton.warmUp`) | Their swaps then disappear in the noise, see below. It cannot help a jar |
| Construct a throwaway instance when a module is loaded | Chosen. It links the constructor's lambdas and generates its codecs |
| Run a whole trial on another thread (not built) | It needs a second network and clock, whose classes would deoptimize the live code |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 2 deoptimizations against 11, but the protocol thread took about 10% more CPU time |
| Less inlining, or higher thresholds, in C2 | Less compilation per swap, but the protocol thread took about 20% more |
| Cache the operator's verified chain (not built) | It would save up to 3 ms, but not in the first swap, which is the worst |

The throwaway instance, on an idle 32-core machine with 8 warmed-up members and 130,000 FIX messages/s
of 395 B. Three alternating runs, each with three built-in swaps and then four jars. The figures are the
worst member's p99 in a swap's window, in ms. Before the swaps, p99 per second was 5 to 13 ms.

| Swap | Without | With |
| --- | --- | --- |
| First jar | 15.7, 17.3, 15.9 | 9.6, 9.6, 10.7 |
| Later jars, median and range | 11.7 (9.0 to 47.5) | 8.3 (6.8 to 13.0) |
| Built-in, median and range | 8.2 (6.4 to 41.9) | 8.5 (7.1 to 11.0) |

Each swap took 60 to 120 ms. The commits that we compared also differ in a permanent background thread
and in a warm-up of the scenario's reports.

## Many members per core

With 100 members on 20 cores, C1 only, and the machine saturated, a swap cost a member 8 to 17 ms of
compilation, 8 to 11 ms in the background, and 3 to 6 ms of linking. The new links of `grid` added about
20 ms of TLS handshakes. The scenario's own first report of a swap cost 9 ms, which is now warmed up.
At 30 ms each, 400 members need 32 cores for 0.4 s, so a swap stays visible unless they have that slack.

## Ten members on a host

With `four_hosts.json`, a jar still added 120 to 230 ms to the p99. The protocol was not the cause. All members of a host did the same cold work in
the same 300 ms, and so took every core from the live traffic.

The profiles below are from async-profiler, with 20 members on 4 hosts and 16 cores of a machine whose other cores were busy. CPU times there are up to twice
those of an idle machine, and vary between runs, so the effects below are rough. Each is from one run before and one after.

| A follower's CPU time for the first jar, ms | Before |
| --- | --- |
| Defining the classes | 61, of which 40 rewrote their loops |
| C1, mostly for the class file library | 69 |
| The protocol thread | 41: 15 for nine changes of the group's state, and 15 for connections |
| Two signature checks, reading the jar, TLS handshakes, the throwaway instance | 29 |

| Change | Effect by itself |
| --- | --- |
| Rewrite only the methods whose bytes may hold a backward jump | Defining took 34 to 40 ms instead of 43 to 61, and C1 35 to 42 instead of 30 to 69 |
| The members of a host start one after another, within 400 ms | Not measured by itself. The bound keeps the leader's waiver, at 500 ms, from overtaking a healthy member |
| The leader orders a phase's approvals together | Three changes of the state instead of one plus two for each node. A follower's protocol thread took 12 to 26 ms instead of 36 to 42 |
| `Baton.warmUp` swaps in a jar | Not measured by itself. With one small module in that jar, the real swap still compiled the class file library, so it has all built-in modules |

Wrong guesses:

- **Deoptimization.** A swap traps 3 to 10 compiled methods of a delegate, at the call sites of the replaced service. None showed in the profile.
- **Safepoints and the metaspace.** No swap caused a full collection, or any safepoint but young collections. A jar allocates enough to bring a follower's
  next young collection forward, which takes 5 to 10 ms.
- **The trial and the switch.** No run was resent and at most one block repaired in six swaps. Built-in modules, which have the same trial, added 0 to 12 ms.

### Result

An idle 32-core machine, 40 members on 4 hosts, 300,000 FIX messages/s of 395 B, compressed 2.9 times, with Poisson arrivals. Runs of 33 s alternated, without control runs.
"Without" is the same commit without the four changes above, and without [the shorter collections and the earlier compilation](member-jvm.md#a-delegates-young-collections). It has only two runs.
The hypervisor delayed the first pair of runs by 161 and 87 CPU-seconds, and the others by under 1. Figures are the worst member's p99 in ms.

| | Without | With |
| --- | --- | --- |
| A second before the swaps | 19 to 31, 11 to 20 | 11 to 16, 8 to 11, 7 to 12 |
| Detector from a jar | 83, 122 | 29, 14, 15 |
| Order from a jar | 131, 62 | 20, 13, 11 |
| Multicast from a jar | 114, 22 | 23, 12, 12 |
| Three built-in modules | 27 to 29, 17 to 39 | 13 to 16, 10 to 11, 9 to 15 |

So a jar adds 2 to 6 ms on a quiet machine, and the goal of 2 ms is missed. In the last profile, a follower still spent 90 to 180 ms of CPU time on a jar, up to half of it in the compilers.

### Idle scheduling, not adopted

On 16 cores that were 80% busy, twelve jars in one run took turns with three policies for the loading threads and the compilers. The p99 without a swap was 20 to 26 ms.

| Policy | p99 in a swap's window, ms |
| --- | --- |
| Normal, and the compilers at nice 7 | 84 (the first jar), 34, 49, 37 |
| `SCHED_BATCH` at nice 7, with a slice of 6 ms | 55, 58, 48, 39 |
| `SCHED_IDLE` | 28, 27, 32, 44 |

`SCHED_IDLE` hides most of the rest, but a thread without privileges cannot leave it. On a saturated host it gets 0.3% of a core, and a safepoint waits for it. We reasoned that this
would stall a member in just the overload where it hurts most, and did not test it.
