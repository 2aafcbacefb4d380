# H53: a module that loaded nowhere blocked every restart

**Found by** a model-run attempt to break the fix of [L23](L23-candidate-rolls-module-back.md), which had caused it. An authority was replaced without
`sign-jars`, or no backup had the active jar. The group used to restart with the previous module, and now never did.

**Cause.** The candidate waited for a second host's fault. A learner that cannot load a module terminated instead of reporting one, so that
a misconfigured joiner could cause no rollback. L23's test had only a module that loads and then throws.

**Fix.** In a provisional generation, such a learner stays and reports its fault. Since [H58](H58-unloadable-module-blocks-sole-node.md), it also enters the first view.

**Cost.** In a restart, two hosts that cannot load a module roll it back, even if the candidate can.

**Test.** `RestartJarTest.moduleThatLoadsNowhereIsRolledBackInARestart`.
