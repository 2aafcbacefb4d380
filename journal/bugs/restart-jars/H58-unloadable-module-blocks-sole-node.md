# H58: an unloadable module blocked the restart of one host, and a missing jar a forced restart

**Found by** model-written simulator tests for the remaining limits of [L23](L23-candidate-rolls-module-back.md). A model-run test of the core
found the first row on real processes too, and the last.

| Trigger | Cause | Fix |
| --- | --- | --- |
| All members share one host's memory, and none can load the active module | [H53](H53-unloadable-module-blocks-restart.md) waits for a second node's fault. The learners join the candidate's node, so there is none, and they are not promoted without the module | The delegate of the only node resigns once its fault is recorded. The next member's fault is the second |
| No answering directory has the active jar, and the restart is forced | The first view needs a complete archive, which needs the jar. The rollback needs that view or a learner, and a learner needs that view | The replay rolls the module back, as it aborts a pending swap |
| A forced restart with a module that loads nowhere | A survivor that joined the view of one took itself for a misconfigured joiner, and ended as `FAILED` | It stays, and reports its fault, if the group has recorded a failure on its only voter |
| One of two hosts cannot load the module, and the other has the candidate | One host causes no rollback, and its learners were not promoted without the module, although the first view needs them | In a provisional generation, a learner whose load has failed is promoted. It votes with the module stopped |

**Rejected on paper.** Promoting before the load has ended would add voters that cannot supply the jar. Letting such a survivor rejoin would repeat for ever if only that survivor is misconfigured.

**Wrong guess.** We compared the recorded failure with the roster. The roster keeps the former delegate's name after a takeover,
so the successor's fault looked like a repetition. The policy now reads the nodes from the state.

**Tests.** `RestartJarTest.moduleThatLoadsNowhereIsRolledBackInARestart` on one host, `restartIncludesAHostThatCannotLoadTheModule`, and
`survivorsOutlastAForcedRestartWithAModuleThatLoadsNowhere`.

**Cost.** A rollback in a single node takes one takeover longer. A survivor whose load failed before the forced member's
still ended as `FAILED`, until [H69](H69-survivor-fails-before-forced-member.md).
