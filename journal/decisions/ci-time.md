# The time of the checks

## Problem

`bin/verify` took 15 min on two shared cores, before three more modules and their tests arrived.

| Part | Time |
| --- | --- |
| Tests on real time: transport, runtime, scenarios, commands, black box | 420 s |
| Simulator tests | 225 s |
| Compilation with Error Prone, and the format check | 190 s |
| Model check | 55 s |

## Options

Other work shared the cores, so CPU seconds are the better measure. Each figure is one run.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Maven's JVM with C1 alone | 255 CPU s | 147 CPU s | Yes |
| Simulator tests with C2 thresholds 20 times as high, and the parallel collector | 330 CPU s | 277 CPU s | The thresholds |
| Simulator tests with the parallel collector alone | 330 CPU s | 332 CPU s | No |
| Simulator tests with C1 alone | 330 CPU s | 392 CPU s | No |
| `cluster up` of four members on two cores with C1 alone | 26 s | 15 s | Yes |

A profile of the simulator tests has no hot spot. C2 itself took a third of their CPU time, partly because each
planted bug loads the whole stack again.

Two changes only fill idle cores. Modules compile in parallel, before any test starts. The model check and
the simulator's long searches (JUnit tag `search`) then run at the lowest priority beside the other tests.
Tests that use `HandlerWatchdog` could not have that tag while it [measured real time](../bugs/swap/verify-on-a-busy-machine.md).

Two Maven processes may download the same file. `.mvn/jvm.config` disables resumable downloads, so that they
do not share a partial file.

With all of this, the larger suite takes 12 min 10 s on the same two cores.

On 32 cores, the searches later took longer than the tests on real time: `SeedTest` alone needed 530 s with four threads. They now
get a third of the cores, and the model check runs beside them.

Not done: running the tests on real time in parallel with each other. They check time bounds, and two
cores cannot carry two groups. The tests of the core, the transport and the runtime keep C2, because its
reorderings can expose data races.

## Setup

Installing the check tools needed root, and Debian's `prometheus` starts a server. `bin/verify` now extracts them, with
their missing dependencies, to the user's cache directory, on one code path for every user. Chromium and promtool took 10 s as `nobody`.
A minimal Debian 12 took 85 s as root, with the installation of Maven, npm, GCC and Python, which depend on absolute paths.
Debian 12 has neither JDK 25 nor Node.js 20, so those two remain prerequisites.

## Test classes in several JVMs

The checks had grown to 29 minutes on 32 cores, most of it tests on real time that ran one after another and mostly waited. Surefire now forks one JVM for every eight cores
in those modules, so two cores still get one. The simulator keeps one JVM with its threads. Running whole modules in parallel was not tried: Maven orders them by their dependencies,
and the longest two depend on nearly all others.

Beside other work, two runs took 23 and 25 minutes. The analysers take the first three, and the planted bugs are the longest search.
One of them, a truncated file that counts as synced, was found at seeds 4, 511 and 443 on three successive commits, and on a fourth not within 15 minutes. It now has a script, which shows a split order at once.

## Concurrent jobs

A run on 32 cores that lost half of their time to a hypervisor took 58 minutes, and failed four tests. One Maven process ran the modules in order, so the simulator's
ordinary tests, which need no real time, delayed the scenario runner, the command, the distribution and the black box. On a machine with a load of 100 to 250, that chain took 33 minutes:
3 for the build, 7 up to the simulator, about 11 for the simulator, and 12 for the rest.

| Change | Reason |
| --- | --- |
| All of the simulator's tests run in one JVM, beside the others, on half of the cores | They leave the chain, and share one warm-up. Two JVMs with a third of the cores each idled one third after the first had finished |
| The tests on real time run in two jobs from 16 cores | More jobs would save little, and each adds contention |
| The linters and the model check start with the build | They took the first minute alone |
| `module verify` and `simulate` are tested with the optimizing compiler, in a job of their own | `baton-cli` tests with C1 alone, for its member processes. `SimulatorCommandsTest` took 222 s that way, and 496 s in the failed run |
| A planted bug's seeds run in parallel batches that grow by an eighth | One long search otherwise ends the job alone. The first failing seed is the same |

Jobs select their modules by skip properties in the POMs. Patterns of packages were rejected: the simulator has tests in packages of the core, and a pattern drops a new package silently.

### The simulator's JVM

The raised C2 thresholds were chosen on two cores, for a run of five minutes. These are the CPU seconds of the test threads with eight threads, one run each on a busy machine:

| Options | `SwapCrashSweepTest` | 40 sample seeds | Whole process, with `StarvedHostShapesTest` |
| --- | --- | --- | --- |
| Thresholds 20 times as high | 84 | 113 | 642 |
| Default thresholds, parallel collector | 57 | 74 | 1,608 |
| Default thresholds, G1 (kept) | 46 | 69 | 720 |

The last column compares nothing, because the heap of 12 GiB in this experiment was too small: the three runs had 7, 288 and 112 full collections. We suppose that the threads contend for the
counters of profiled code, but did not check it. With a third of the planted bugs done, profiled code already took 121 MB, more than its default segment, so the code cache is 512 MB.

Seven runs of `StarvedHostShapesTest` at once did not fit those 12 GiB. Three failed, one with a member whose "process has exited", which we take for an `OutOfMemoryError` inside a simulated member.
So `bin/verify` gives each thread 3 GiB.

### The failures

| Test | Cause | Change |
| --- | --- | --- |
| `PythonClientTest` | One timeout of 5 minutes for the whole suite, which takes 288 s on a loaded machine | One process for each file. The timeout only ends a hang |
| `ReleaseFilesTest` | [The watchdog, or the timeout](../bugs/swap/verify-on-a-busy-machine.md) | Both |
| `ModuleProcessTest` | `System.exit` makes each daemon leave. On a slow machine, the test's kill came after two leaves and before the third. A crashed view of one needs a force, as documented, and the test waited for a restart. This occurred in 1 of 12 cases on two or three CPUs beside busy loops | The test forces the restart in exactly that state, and still requires every accepted message. A new test reaches that state on purpose |

The first guess for `ModuleProcessTest` was that it read the archives before the durable mark of the last message. That race exists too, and the test now waits for the mark, but it was never observed.

Reading found three more: 15 waits with Awaitility's default of 10 s, a wait of 300 ms in `FrameWriterTest`, and `DocumentationTest` walking through `target` directories in which other jobs delete files.

To imitate a hypervisor, a script stopped each JVM of a test for a mean of 30 ms after every 60 ms. The swap tests of the runtime and of the command, the order book, `DistributionTest` and
the upgrade to a patched release passed. `RollingUpgradeTest` passed once, and failed once because a daemon left on a signal that the test had not sent, in the second in which the script's shell exited.

With the concurrent jobs, two complete runs on 32 cores took 19 min 44 s and 18 min 35 s, both beside other tests. The simulator's job is the longest, at 16 minutes after a build of under three.
`bin/package` is not part of the checks, and was broken for some commits without notice.
