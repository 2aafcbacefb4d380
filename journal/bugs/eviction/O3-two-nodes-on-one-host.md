# Members of one host that started together formed two nodes

**Found by** model-run tests, as an unconfirmed suspicion. `SimultaneousJoinTest` reproduced it in both of its cases.

**Cause.** Only the leader knew which joiner was creating a host's node. It forgot that after 1 s without an application, and its successor never knew it.

**Fix.** A joiner that was told to wait for a creator ignores the instruction to create a node for 1.5 s after that.

**Cost.** If the creator crashes, the next joiner of its host starts up to 1.5 s later. A creator that is silent for longer than about 2.5 s still ends up in a node of its own.
