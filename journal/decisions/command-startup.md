# Start-up time of operator commands

## Problem

`status` must answer within 1 s, and took 2 to 4 s. The group's size did not matter: the time went into
loading about 4,600 classes of picocli, Jackson, Netty and TLS.

## Options

Each figure is the mean of 5 to 8 runs of `status` against a local cluster of 3, on a 32-core machine whose
other cores were overloaded. The first series ran `java` directly on 2 cores. The second ran the final
`bin/baton` on 4 cores, after `status` had grown.

| Option | First series | Second series |
| --- | --- | --- |
| Default JVM | 2.14 s | 1.39 s |
| C1 only, serial collector | 1.50 s | 1.35 s |
| That, and an automatic CDS archive | 0.90 s | |
| That, and an AOT cache instead (chosen) | 0.80 s | 0.78 s (0.67 to 0.90) |
| The AOT cache without class linking | 0.84 s | |
| The AOT cache, with the JDK's TLS and NIO, which it was not trained for | 1.49 s | |

- The automatic CDS archive needs one flag and is nearly as fast. But the first run defines it, and that run
  may be `--help` or a refused connection. The first run also waits for the dump.
- A cache in the distribution would fit only one exact JDK build. So the launcher trains one in the
  background, against a temporary member, and keys it by the jars and the JDK.
- The first training run created its credentials in the same JVM. Bouncy Castle's jars are signed, so their
  classes cannot be cached, and every later start opened and verified those jars (about 80 ms). The
  credentials now come from a separate process.
- Picocli's classes are still loaded from its jar on every start, probably because of their old class file
  version. Building the models of all subcommands took about 150 ms more, so `main` builds only the one that
  is named. That gain was not timed by itself.
- The launcher's search for a JDK started two processes for each candidate. Without them, the launcher takes
  29 ms instead of 75. The table predates that.
- At 400 members `status` still took 0.90 to 1.35 s. It now loads the TLS libraries while it parses its options: 0.60 to
  0.76 s against 0.77 to 0.89 s, for a local group on 8 cores.
- Wrong guess: that extracting Netty's native libraries was the main cost. Avoiding them was slower.

## What remains

The first command after an installation misses the target, at about 1.35 s.
