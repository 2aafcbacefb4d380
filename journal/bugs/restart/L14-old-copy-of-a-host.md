# L14: old copies of a whole host formed a second group

**Found by** reading. The manual listed it as a limit.

**Symptom.** A view of several members is on one host, whose machine is backed up. The group grows onto other hosts. The backup starts where they cannot be reached, and restarts alone.

**Cause.** Every directory of that view answers, and all agree. They equal those of a group that has never left the host, after a power loss.

| Option | Result |
| --- | --- |
| Demand the answer of any member on another host | An empty joiner knows nothing of later views either |
| Always demand a force | Every development group needs one after each stop |
| A new setting that declares a single machine | Every development group needs it, and `host` can already say it |
| Demand a force, unless the address or the `host` is loopback, or `archiveMembers` is 1 | Our first choice. But a group that stops host by host ends with its last two members on one, and then always needed a force: 2 of 150 simulator seeds showed that wait |
| The same, unless a former member of another host answers with its record | Chosen. No other machine can join through a loopback address, and `host = "localhost"` says the same of a routable one |

**Cost.** A group on one machine with routable addresses needs a force for each restart, until its members have the `host` `localhost`.

**Limit.** A host with a majority of the view still restarts from old copies together with a member that had departed before the later ones joined, if no seed knows better. That takes several old
directories, which is beyond the promise. A force there would also apply to each restart of every group on two hosts.

**Test.** `SingleHostViewTest`. Its first two cases fail without the rule.
