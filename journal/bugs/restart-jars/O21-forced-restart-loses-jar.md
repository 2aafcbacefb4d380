# O21: a forced restart lost a jar that it had downloaded

**Found by** a model-run test of the operator's tools, on real processes.

The forced member's copy of the previous jar was corrupt, and a survivor had it intact. After the restart, `rollback` was aborted with "no member supplied jar".

**Cause.** The library read the downloaded jars in the background, while the entry into the generation deleted them.

**Fix.** The candidate enters the generation only after the library has stored every jar. Keeping the files for longer would also have
worked, but [L23](L23-candidate-rolls-module-back.md) needs the result before the entry.

**Test.** `RestartJarTest.forcedRestartKeepsADownloadedJar`.

**Cost.** The restart waits for one local copy of each retained jar.
