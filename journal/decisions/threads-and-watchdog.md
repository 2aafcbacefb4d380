# Threads, and a handler that never returns

## Problem

400 members share one 32-core machine, so every thread and every wake-up is paid 400 times. A
swappable module can also block in a handler on all members at once, and a JVM cannot stop a thread.

Measurements are from a 32-core machine that other builds were loading (load average 18 to 21),
JDK 25. They are good for orders of magnitude.

## Containing a stuck handler

A module requested its own service in a chain, so that each call is one dispatch. Five alternating
rounds: 3,000,000 calls through the stack, 20,000 through the executor.

| Option | ns per handler, five rounds |
| --- | --- |
| No containment, as for a fixed module | 61, 54, 65, 53, 47 |
| Watchdog: publish the running handler, one compare-and-set per call into the stack | 137, 118, 108, 97, 87 |
| One executor per instance; the protocol thread waits with a timeout | 76,000, 82,000, 104,000, 101,000, 148,000 |

The executor costs two thread wake-ups per handler, about a thousand times the watchdog's cost
here. The load inflates that figure, but a machine with 400 members is loaded too. It also needs
three more threads per member, six in a trial, and still cannot stop the stuck one. An executor
that the protocol thread does not wait for was not built: queries would need locks, and the
simulator would no longer run the production schedule.

We chose the watchdog. After 1 s it takes the stack from the stuck thread with a compare-and-set,
interrupts that thread, and starts a new one, which adopts the sockets. The costs: the member does
nothing for that second, which is below the 2 s that an eviction needs, and a handler that spins
and never calls a service keeps a core until the process ends.

A timeout on the clock would mistake SIGSTOP or a long collection for a stuck handler, and roll
back a correct module for the whole group. The watchdog therefore counts its own 100 ms ticks. In a
process that ran 200 ms handlers and was stopped three times for 3 s, the longest handler took
3,240 ms by the clock, and none was abandoned.

## Handlers that are slow, but return

An independent audit swapped in modules that slept for 700 ms in each handler, which the watchdog ignored. The stack's own budget stopped
them after five handlers. That broke two promises, on 15 real processes:

| Module | Before | Cause | After |
| --- | --- | --- | --- |
| An order module, slow on the leader | No rollback in 104 s, with 121 leader changes; an operator's swap timed out | The stall demoted the leader, which restarted the instance. We ignored faults of replaced instances | Rolled back in 6 of 6 runs |
| A detector, slow everywhere, while the coordinators crash | Removal in 6.4 to 6.7 s | Running time omits a member's own stalls, so no timeout advanced for 3.5 s | 3.4 to 3.6 s |

A fault now counts for every instance of the installed module. The watchdog sums stalled ticks by module name, and forgives a tenth of all time.
A sampled handler counts if it is blocked, or, by its CPU time, if it spans two ticks. Lowering only the stack's budget would have been
simpler, but that reads a clock, and so cannot tell one slow handler from a paused process. It went from 2 to 1.2 s, which is still three such pauses.

## One module, two stalls

"The member does nothing for that second" assumed one instance for each module. But a role change starts a new
instance while the old one relays for up to 500 ms, and a stuck member causes role changes. The watchdog removed
only the stuck instance. The next call in the queue then stuck the other one, before the member had sent anything.
Two stalls take 2.4 s, and 2.3 s evict. `LocalClusterTest` lost a member in one of six full builds, without its
logs. The same steps by script did so in 1 of 66 runs, with two stalls on every member.

| Option | Outcome |
| --- | --- |
| Keep the watchdog's sums after it abandons a thread | Not built. The second instance would still leak a spinning thread. Sums are by name, so a fallback to an older version of the module would start with none of its budget. |
| Send a report between two stalls | Not built. It needs a path around the stack's FIFO queue. |
| The first fault removes every instance of the installation | Chosen. |

To force the case, a module gets stuck once it is restarted, and a pause of 0.4 s changes the roles. Three processes,
24 runs of each build, side by side:

| Build | Abandoned threads on each member | Runs with an eviction |
| --- | --- | --- |
| Before | 2 | 16 |
| After | 1 | 0 |

The simulator charges 500 ms for a stuck handler, so two stalls evict nobody there.

### Several modules

Different modules could still get stuck in turn. We wrote that down as a limit, expecting one eviction and a rejoin.
An independent audit found two broken promises instead. Five real processes, one run of each:

| Modules that never return | Before | After |
| --- | --- | --- |
| All three on every member, and a silent crash; two victims | Removal in 5.56 and 5.57 s | 3.79 and 3.80 s |
| Two after their restart, and a silent crash | 6.12 s, as a group's ninth case | 3.62 s, in a new group |
| All three on one member | Evicted 17 times in 60 s with 53 abandoned threads; the rollback did not complete | Rolled back; no eviction, 3 threads |

For 5 s after it abandons a thread, the watchdog now allows any module 1.5 stalled ticks instead of 10. On paper,
three modules then take 1.8 s. The price is that a correct module is rolled back if it stalls for 0.2 s in that
period. Failing every module of the stuck one's jar was not built: it would roll back correct modules with certainty,
and miss modules from other jars.

A second audit of that change found four more cases, again with five processes:

| Case | Before | Cause | Change | After |
| --- | --- | --- | --- | --- |
| One module blocks in a socket read, and a silent crash | Removal in 12.3 and 12.7 s | The thread is `RUNNABLE`, so a tick weighed 0.2, of which 0.1 decayed | A handler that spans a tick and is in native code counts in full | 3.53 s |
| Three modules take 900 ms for each handler, and a silent crash | 5.68 and 5.79 s | Each used its own budget before the first abandonment | The limit also falls once the sum over all modules reaches 10 ticks | 3.84 s |
| A correct detector blocks for 14 to 45 ms in each second, beside a stuck module | Rolled back in 1 of 4 cases | Two brief blocked samples reached 1.5 ticks | Only a handler that spans a tick gets the lower limit | 0 of 10 cases |
| Three modules spin on every member, on three cores in all | 5.78 s | Inferred: a starved handler's ticks weigh less | None. It is the overload that the guarantees exclude | 4.87 s |

A third audit made three modules slow at once, with handlers too short for the watchdog's samples. We had relied on the
stack's own budget for those. But each instance had its own, and counted the other modules' handlers as other time, so a
third of the thread never exceeded it. Running time omits those stalls, and the timeouts hardly advanced.

| Each handler of all three modules | Removal of a silent crash before, two runs | With one budget for all modules, one run |
| --- | --- | --- |
| Computes for 150 ms | 21.2 and 21.5 s | 3.96 s |
| Blocks in native code for 180 ms | 8.6 and 9.6 s | 3.93 s |
| Sleeps for 90 ms | 7.9 and 8.2 s | 3.60 s |

The budget stays exhausted for a while after the culprit's removal, so it cannot blame whichever handler ends next.
It blames a module that used a quarter of the handler time since the excess was last zero.

A fourth audit left three findings, which led to the next section:

- If the fallback is slow too, the delays add up: removals took 5.16, 5.48 and 6.40 s.
- A correct fallback with handlers of 3 ms failed once, 26 ms after its installation, beside a slow order module. Probably it
  inherited the time of its predecessor, which had the same name. Accounting by installation would prevent that.
- A detector with a nominal 38% of the thread was rolled back in three of three cases, once without a slow module. Its real share was not measured.

## One budget that suspends

Each limit above treated one pattern of stalls, by failing a module sooner, and so failed correct ones too. We replaced them.
The watchdog only abandons a single handler, after 0.7 s; 0.8 s, a 1 s pause and a report interval stay below an eviction's 2.3 s.
Running time includes handler time. A stall suspends the modules instead of failing one, and is charged to one installation.

A simulated handler can now take virtual time. We drew 3 to 24 members, all three modules and their fallbacks with handlers of
20 ms to stuck, onsets up to 1.5 s apart, and silent crashes of one member or of up to three coordinators:

| Design | Runs | Removals after 5 s | Median | Maximum |
| --- | --- | --- | --- | --- |
| Count handler time, and suspend for as long as the stall | 300 | 17 | 2.95 s | 13.6 s |
| Also extend the suspension after 0.5 s of stalls, until a checkpoint lists no silence. Chosen | 1,200 | 0 | 2.34 s | 4.98 s |
| The same without counting handler time | 300 | 1 | 2.47 s | 8.5 s |
| Extend after 0.3 s | 1,200 | 0 | 2.33 s | 4.98 s |
| Extend after 0.3 s, always by 5 s | 1,200 | 0 | 2.32 s | 3.47 s |

We expected half of the thread to be enough, and 28 scripted cases with simultaneous onsets agreed. But members that stall in turn
expire each other's elections, whose timeouts are 200 to 600 ms. The last row has the better margin, but one long collection inside a
handler would stop a member's modules for 5 s. The chosen row's margin is thin, and we did not trace its slowest run.

On five real processes on a loaded machine, with 90 ms sleeps in all six modules and a stopped leader, the removal took 6.55 s before
and 2.63 s after, in one run each. The price is a later rollback, because a suspended module uses up no budget: the sixth came after
21 s instead of 6.5 s. A correct fallback of the same name, and a detector with 40% of the thread, are kept (`SlowModuleTest`).

## Threads of a member

| Thread | Exists | Work |
| --- | --- | --- |
| protocol | always | sockets, alarms, all modules |
| watchdog | always | 10 wake-ups a second; keeps the JVM alive |
| delivery | from the first slot | callbacks |
| result | on demand, until idle for 10 s | futures |
| background | on demand, until idle for 10 s | spool files, snapshots, class loading |

There is no I/O thread, because each hop would cost a wake-up per frame. A sender wakes the protocol
thread only after that thread found the send queue empty. Slots go to the delivery thread once per
turn of the loop, after the status is published, so a callback never sees an older status.

The send queue is one buffer behind a monitor. With one sender at 300,000 messages/s of 400 zero
bytes in a group of one, `offer` took 224, 240, 105 and 64 ns in four consecutive seconds, and
allocated under 0.1 byte per message after the first. The budget is 3,300 ns, so we did not try a
lock-free ring. A ring of `sendBufferBytes` would also reserve 12.5 GiB for 400 idle members.

## Termination

The first design let the protocol thread wait for the delivery thread, release the blocks, and then
close the network. It needs a timeout for a blocked callback, and after the timeout it must either
leak the blocks or free memory that the callback is reading. It also keeps the port bound during
`onTerminated`, which is where an evicted application rejoins.

Now the protocol thread completes the futures, closes the network and ends. The delivery thread
releases the blocks after its last read, and calls `onTerminated`. Nothing waits, so no timeout
affects safety.
