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
Tests that use `HandlerWatchdog` must not have that tag: it measures real time, so a starved handler would
look stuck.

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
