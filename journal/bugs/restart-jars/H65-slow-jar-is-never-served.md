# H65: a restart never got a jar whose read took over 5 s

**Found by** a model-run check of the fix of [H64](H64-restart-copies-a-commit-before-its-jar.md), on real processes.

The only archive with a jar of 20 MB read 4 MB/s. For the 60 s observed, every download ended with "it stopped sending", and was repeated.

**Cause.** The export read and verified the whole jar before it wrote the first byte, and a download ends after 5 s without one.

**Fix.** The export streams the jar, like a snapshot or a segment. Each record is verified before it is sent.

**Test.** `JarExportTest.exportWritesTheStartOfAJarBeforeItReadsTheEnd`.
