# H88: slow joins gave a host two nodes, and running joiners were evicted as exited

**Found by** a model that tested 0.4.0 on 40 machines: 33 evictions with "its process has exited" after one restart. A second model reproduced it
with 47 members on four CPUs.

**Causes.**

1. The leader forgot a node's creator after 1 s, and a new leader never knew it. It then told a second joiner of that host to create a node.
2. A joiner left any node whose log was idle for 1.5 s, also that of a cold delegate, and created another.
3. A joiner followed every answer, also one to an earlier application. It went from X to Y and back, and the delegate of X found its dead slot first.
   Or it had named X, went to Y, and was admitted to X.

**Fix.**

1. The leader's planner admits no creator while the epoch has a usable node of its host, and only one in a view. A view applies to one epoch, so this
   needs no timeout and no memory of the leader. The other creator is told that node, and gives up its own.
2. `SilentNodePolicy` keeps a joiner on a node that is only slow. It leaves a node without a living delegate after 0.5 s.
3. `SelectNode` repeats the choice that it answers, and a joiner ignores it if its choice has changed. `NodeMemory.findMember` prefers the live slot.
   A learner that is not attached when its node admits it has 10 s to apply for another node, and is then evicted with that reason.

| Option for the first cause | Verdict |
| --- | --- |
| Remember the creator for longer | Fails after a change of the leader, and a paused creator blocks its host for as long |
| A lock on the host | The same block, and a new platform interface |
| Let the second creator give up its node | Chosen. It costs a file that is created and deleted |

**Test.** `SlowJoinTest`. 9 of its 21 cases fail without the fix. With real processes, a creator that was stopped until a second joiner had entered left two nodes in 0.4.0, and one in 2 of 2 runs now.

**What remains.** A joiner that may be admitted still leaves a restored delegate that has been paused for 1.5 s, because the group usually evicts that node with all its
members. If the delegate resumes first, the host has two nodes. Joiners of 0.4.0 keep a node that they have created, and a leader of 0.4.0 admits two creators.

**Found on the way.** With the new timing, seed 25360 (offset 1) evicted two joiners together with a crashed node after 1,403 ms, before they had left it at 1.5 s. That race is why a dead
node is now left after 0.5 s.
