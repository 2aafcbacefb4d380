# The daemon's config file and its graceful leave

## Config format

Errors must name their line, and a setting must have one definition for the file and the command line.

| Option | Verdict |
| --- | --- |
| Java properties, as picocli's default provider | No line numbers, and unknown or repeated keys pass silently |
| HOCON | Has lines and units, but a repeated key silently wins, and `include` can fetch a URL |
| YAML, or TOML through Jackson | A second definition of each setting, as a bound class |
| TOML through tomlj (chosen) | A position for every key, repeated keys are errors, and no further dependency |

Only the last was built. Each key is converted by a copy of its picocli option. Rules about several
settings stay in `MemberConfig`, and the daemon replaces the option names in their messages by keys and
lines. Tables are refused, because a flat file keeps the rule "key equals option" free of exceptions.

Of 29 machine-made variants of the sample file, none was misread. The same exercise on scenario files
showed that their errors had the right line, but reached the user inside a stack trace: the reader had
tests, and the command had none.

## What a leave costs the others

Five daemons and one embedded member on 20 cores, with TLS and the archive. Each daemon sent 1,000 random
200-byte messages per second. The embedded member sent 1,000 of 8 bytes, and recorded the largest latency
from the scheduled send to its own delivery, from the signal until 1.2 s after the exit. Three runs, one of
them with shared memory; other cores of the machine were overloaded.

| Event | Count | Largest latency |
| --- | --- | --- |
| None (the second before each event) | 24 | 6 to 21 ms |
| SIGTERM to an ordinary member | 6 | 10 to 20 ms |
| SIGTERM to an archive member | 6 | 14 to 20 ms |
| SIGTERM to the leader | 9 | 30 to 47 ms, once 74 ms |
| SIGKILL to the leader | 3 | 115 to 244 ms |

Every send was accepted, and the process exited within 0.3 s. The leader's extra 25 ms or so was not
profiled. Its successor runs the leader's code for the first time, which is the likely cause.

## Rolling upgrade

The test first ran four JVMs with default compilers on two cores. A restart then took 30 s, and two new
members were evicted right after their join, for 2.4 s of silence; both rejoined. A start costs about
10 CPU seconds with C2 and 5 without it. So `cluster up` on few cores uses C1 alone.

Our first fix gave the test's JVMs `-XX:TieredStopAtLevel=1`. That was wrong: the test passed, but a user's
`baton member` on the same machine kept the failure. The launcher now adds the option on at most 2 CPUs,
and the test sets no compiler option. One run on two shared cores passed without an eviction. This removes
the largest load, not the mechanism: a machine without spare CPU can still evict a cold member once.

`status` shows the version of the contacted member only. A version in every member's periodic report
would cost bytes all the time for something that the procedure reads once for each restart.
