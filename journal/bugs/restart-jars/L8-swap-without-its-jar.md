# L8: a swap completed while no archive had its jar

A model-run test of modules found it: seven daemons, three archive members behind links of 2 MB/s, and a jar of 20 MiB.
`baton swap` exited with 0. After a restart from disk no directory had the jar, and the group rolled the module back.

## Cause

The leader waived a slow minority without regard to the archives. An archive without the jar still reported the commit
slot as synced.

## Fix

| Option | Outcome |
| --- | --- |
| Waive only if a majority of the archive members has loaded the jar | Built, but not enough: the majority that syncs the slot may be another one |
| Hold back only the result of `swap` | Not built. The history and `onSwap` would still be early |
| An archive reports no position whose active modules' jars are not on its disk | Built, as `ArchivedJars`. Every interface waits for that position already |

The first option stays, so that delivery normally does not wait for a download. We first meant to require every retained
jar. A member that cannot fetch a predecessor's jar would then have stopped its archive, although a restart does not need that jar.

The script of this find later failed once on starved CPUs, and its log was not kept. With 20 JVMs on 3 CPUs, the restart alone took 50 and 52 s, and
the script reports a violation after 50 s. That is the likely cause: all three runs that reached the swap kept it.

## Test and cost

`ArchivedJarTest`. Its second case has the two different majorities. A swap with a jar now waits for a majority of the
archive members, and aborts after 20 s. In the second case, delivery stopped for 1.1 s of simulated time, until the group had
replaced the two archives.
