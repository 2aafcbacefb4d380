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
| A forced restart commits a view of one before the survivors apply | Its majority counts only after 5 s |
| In a group of two, one stopped multicast module makes both nodes use repair | The audit ignores repair if half of the nodes have stopped the module |
| A stopped order module misses the deadline | That miss is not reported |
| The candidate cannot spool a jar, so every joiner fails to fetch it | It stores the jars before it enters the generation, or else rejoins, and another member becomes the candidate |

**Failed attempt.** Waiting only for learners left the forced restart open: in the simulator, the rollback came before the survivor's admission.
Never counting a forced member was rejected, because it may stay alone for good with a module that is really broken.

**Tests.** `RestartModuleFaultTest`, and `RestartJarTest.candidateThatCannotSpoolAJarYieldsToAnotherMember`. The second and the sixth
row were read from the code, and have no test of their own.

**Cost.** A module that fails everywhere is rolled back only once a second host has tried it. The fixed modules carry the restart until then.
If no archive has temporary space for the jars, the restart repeats until one has. A group that runs as a single node
still rolls back for that node's failure, because the module runs nowhere else.
