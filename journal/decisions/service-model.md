# The service model

## Problem

Three modules must be replaceable while calls to them are in flight, and a replacement may be wrong
in any way. The framework decides what a module author has to think about, and what a faulty module
can reach.

## Decision

A service is three Java interfaces: requests, replies and notifications. A module gets handles that
implement them. A `void` call on a handle joins one FIFO queue, and its target is resolved when it
leaves the queue. Everything else follows from that late resolution:

- An unbind cannot race with a call, because both happen between handlers on one thread.
- A request to an unbound service waits, and goes to whichever provider is bound next.
- A listener is a name, `(module id, index)`. Module ids come from the replicated state, so the
  name means the same on every member. A frame is a reply to a listener elsewhere, and a frame for
  an instance that has not started yet waits like any other early reply. No module tags its
  messages with an epoch.
- A trial is a *scope*: the module asks for `VoteLog` and gets a private one.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Form of a call | Sealed records and a `switch`; lambdas (`port.call(p -> p.order(turn))`); proxies | Proxies. Records double every declaration. A lambda is the caller's code running inside the callee's handler, so a stuck one would be blamed on a fixed module. |
| Reading state | Only asynchronous calls; synchronous queries | Queries, on fixed providers only. Without them, every order module would mirror the log. |
| Declaring dependencies | A list beside the module; the constructor's calls | The calls. A list can drift. |
| A stuck handler | See [threads and watchdog](threads-and-watchdog.md) | |

A supervised call costs 87 to 137 ns with the optimizing compiler. Calls are per block and per slot,
never per message. Without that compiler, method handle frames lead an otherwise flat profile
(see [dense machines](dense-machines.md)). [Generated stubs](wake-up-cost.md) have since replaced the
proxies.

## What went wrong

- **Queries see the past.** The first order SPI had `canPropose()`. After a queued `propose` it was
  still true. The right to propose is now a value, `Turn`, that the log hands out once.
- **A launch overtook its log.** Construction runs ahead of queued calls, so a trial module queried
  a log whose `enterEpoch` was still in the queue. Every swap to `multi-paxos` aborted. The
  simulator passed those seeds, because an abort breaks no promise. It now fails a seed in which a
  built-in module faults.
- **An interceptor reordered calls.** A call that it passed on went to the tail of the queue. A swap
  in between replayed the same turn, and a correct module was rolled back for proposing twice (4 of
  30 seeds of a directed test). A passed-on call now keeps its position at the head.
- **Names are capabilities.** Any module could write `new Listener<>(4, 0)` and send bytes to the
  log. A supervised module may now name only its own listeners, and only the services of its kind.
- **Counting calls is not a budget.** A loop of 1 ms handlers stayed under the call limit and held
  the thread for 200 s. The budget now covers destinations, bytes and time.

The last three were found by a model-labelled review of the code, not by the simulator.
