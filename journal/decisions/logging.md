# Logging that cannot block

## Problem

Members logged on the protocol thread. When nobody read their standard error, the next line stopped them: a
founder with a full pipe did not join in 30 s. Every refused handshake also logged a line, so any client could fill that pipe.

## Options

None was timed, because no line is on a message's path.

| Option | Result |
| --- | --- |
| Ship an asynchronous backend | Helps only the daemon. An application brings its own backend |
| Give each member a logger, through `Platform` | No global state, but about 50 classes have a static logger |
| **One bounded queue and one thread per JVM, behind `PlainTextLogger`** | Works with every backend |

The backend now sees the writer's clock and thread. A line therefore states any delay above 1 s, and the writer takes
the name of the thread that logged, which identifies the member.

The simulator's backend implements `SynchronousBackend`. It bypasses the queue and the repeat limit, which both use real time.

## Repeats

Equal text is the wrong key, because each refusal names another port. Text without its digits would merge the
evictions of `gateway-17` and `gateway-18`. The key is the logger, the pattern and the thread. `EventLog` has one pattern
for all events, and an operator needs each of 100 evictions, so it has no limit.

## Not covered

Netty logs through a JVM-wide factory, which a library should not replace for its application. Baton handles channel
errors itself, so that Netty has little to log. The daemon [now replaces it](../bugs/swap/O9-library-versions.md).
