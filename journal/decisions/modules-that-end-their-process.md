# What the guarantees promise about a module that ends its process

**Problem.** The guarantees once held "whatever those modules do". The fix of [H1](../bugs/swap/H1-module-mistakes.md) narrowed that to what modules
"send, return or throw". That gave up more than it had to: an exit or a full heap is a crash, and the invariants cover crashes.

**Decision.** The text promises all invariants again, and excludes only tampering.

| A module | Holds | Why no more |
| --- | --- | --- |
| Fills the heap | All invariants. Its member may end | The JVM has one heap and no quota for a class loader. The error strikes whichever thread allocates next, and a static field keeps the memory after the module has stopped |
| Calls `System.exit` or `Runtime.halt` | All invariants. Its member ends | JDK 25 has no security manager to veto the call. The loader could rewrite direct calls, which we did not build. It cannot stop one through reflection, native code or the application's class path |
| Writes to the stack's memory or files | Nothing | It has the rights of the process, so it cannot be told from a member that lies |

Every node runs a trial, so such a module can end all members at once. A group with an archive then restarts, and a memory-only group is lost.
Only a separate process for each module would contain these faults.

**Tests.** `ModuleProcessTest` runs both faults in three daemons under traffic, in a dry run and after activation. It then restarts the group, and
compares every archive with the send results. It found no violation.
