# H1: a module's mistake stopped the group

## How it showed

Model-run tests of swaps and of a full heap found four cases on real processes:

| Trigger | Effect |
| --- | --- |
| A dry run of a module that recurses through a service call | The protocol thread and the watchdog ended, with no log line |
| A module's own thread calls a service | The same |
| A `BlockRoute` without roles, or an exception whose `getMessage` throws | Members terminated as `FAILED` |
| The application fills the heap for 1 s | The protocol thread ended, and the member never terminated |

## Causes

- A service call set a flag that kept the watchdog from abandoning the thread, and cleared it in a `finally` block. A stack
  overflow or a second thread left it set. The end of the handler took that for an abandonment, and ended the thread.
- The watchdog took any end of the thread for a termination.
- The fault handlers called the methods of the module's exception, outside the watchdog's guard.
- Fixed modules dereferenced arguments that nobody had checked.

## Fix

The report suggested keeping the flag, and treating its stale value as a fault. We did not build that. A module that
catches the overflow and then spins could never be abandoned, and an overflow while the shared call queue grows would
corrupt that queue. Instead a supervised handler now changes no shared state: its calls wait in a list of its own until it
has returned. The flag is gone.

We then went through everything that crosses the boundary:

| What crosses | Now |
| --- | --- |
| An exception | `ThrowableCopy` copies it under the guard, so a `getMessage` that blocks is a stuck handler. The logger and the report of a failed callback use the same copy |
| A call on another thread | It throws, and fails the module even if the module ignores that |
| A list with elements of another class | Found by reading. It fails in the caller |
| The interrupt status | Found by reading. It is cleared after each handler |
| A route without roles, or a null from `describe` | It fails in the module |
| An invented `Peer` | No change: the transport treats a bad address as a failed connection |

We rejected blaming the caller for every exception of a fixed module. That would hide a half-changed block store.

If a protocol thread ends with an exception, the watchdog runs the termination on its own thread, and repeats the
unfinished steps every 100 ms. The cause is recorded without allocating.

## Tests

`ModuleMistakeTest` runs each mistake in each kind of module, in a dry run and after activation, and bounds the simulated latency meanwhile.
A later check of that matrix added checked and other throwables, mistakes in the constructor and in `start`, and a single node. `ModuleProcessTest` added
large jars of each kind on real heaps. None of those cases failed. The end of the thread is in
`StuckProtocolThreadTest`, `WatchdogTest` and `ResumableStepsTest`.

## Cost

One class check for each element of a list argument. We did not measure it. A module that exhausts the heap still [ends its member](../../decisions/modules-that-end-their-process.md).
