# `module verify` depended on real time

## Symptom

On a machine that lost half of its CPU time to a hypervisor, `module verify` failed the test jar of SPI 2, which passes on an idle one. That run's message is lost, so the cause
is not certain: the test also had a timeout of 180 s, and it takes 90 to 200 s on a loaded machine. Both causes are removed.

## Cause

`HandlerWatchdog` counted polls of 10 ms. It abandoned a handler after 10 polls in which its thread was parked, or after 500 in any state, and gave it 100 to unwind.
A correct handler parks when it takes a lock of the JDK or of a logger, and the owner of that lock may be waiting for a core. The abandoned instance then failed an unrelated check:
in the new test, `no_runs_resent`.

## Options

| Option | Result |
| --- | --- |
| Longer limits | Only makes the wrong verdict rarer, and every test of a blocking module waits for each member |
| CPU time alone | Never ends a handler that blocks in a socket read or on a monitor |
| CPU time while the thread runs Java code, and polls while it is blocked or in native code | Chosen. The real member's `Watchdog` makes the same distinction |

The limit of 100 ms remains for a sleep or a wait for a future, which no lack of CPU time causes. A wait for a `Lock` counts towards the 5 s instead.
Each poll counts at least 0.5 ms, because a thread that waits for a class initializer is `RUNNABLE` and uses no CPU time.

## Test

`ModuleVerifierTest.passesAHandlerThatWaitsForALockOfAnotherThread` fails with the old watchdog. No test starves a running handler for 5 s.
