# L23: the candidate's local failure undid a completed swap

**Found by** a model-run test of the operator's tools, on real processes.

The last leaver restarted with a full `java.io.tmpdir`, and could not open the active jar of 3 MB. The group rolled the module
back, and all archives deleted the jar, although the other two members were healthy.

**Cause.** A failure on a majority of the voters rolls a module back, and a restart's candidate is the only voter. A search for the
same mistake found the other rows.

| Path to a rollback | Fix |
| --- | --- |
| The candidate, or the last member of an orderly shutdown, is a majority | No majority and no audit while the group takes no sends for lack of voters, and no majority while a learner may yet run the module |
| The candidate's host passes for the group's only host, so two of its members suffice | The hosts of the inherited views count |
| On one host, two incarnations of one member count as two members | The recorded failure is matched by name |
| A forced restart commits a view of one before the survivors apply | Its majority counts only 5 s after that view. We first counted from the start of the generation, so a slow snapshot used the time up |
| All members share one node, which is a majority | It is none while it has a second member. The delegate resigns, and the next member tries the module |
| In a group of two, one stopped multicast module makes both nodes use repair | The audit ignores repair if half of the nodes have stopped the module |
| A stopped order module misses the deadline | That miss is not reported |
| The candidate cannot spool a jar, so every joiner fails to fetch it | It stores the jars before it enters the generation, or else rejoins, and another member becomes the candidate |

**Failed attempt.** Waiting only for learners left the forced restart open: in the simulator, the rollback came before the survivor's admission.
Never counting a forced member was rejected, because it may stay alone for good with a module that is really broken.

**Tests.** `RestartModuleFaultTest`, and `RestartJarTest.candidateThatCannotSpoolAJarYieldsToAnotherMember`. Each row has a test
that fails without its fix. [H58](H58-unloadable-module-blocks-sole-node.md) has the restarts that these rules blocked.

**Cost.** A module that fails everywhere is rolled back only once a second host has tried it. The fixed modules carry the restart until then.
If no archive has temporary space for the jars, the restart repeats until one has. A member that runs alone
still rolls back for its own failure, which drops the jar. It cannot tell a local cause from a broken module, and nobody else can try.
Keeping the module would leave it on the ordering deadline or on repair for good.
