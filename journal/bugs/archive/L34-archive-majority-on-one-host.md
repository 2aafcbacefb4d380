# L34: a drain put two of three archives on one host

**Found by** a model that tested 0.4.0 on real processes, with one disk for each host.

**Symptom.** Three hosts had two members each. After `baton drain` of one, another had two archives, so its disk alone made messages durable. With that disk, 223 delivered messages were lost.

**Cause.** Distinct hosts were only a preference in a ranking, from which drained and failed members were removed first. The drain's check counted members, not hosts.
The same happened when one of three hosts had a failed disk or left, and when `archive-members` exceeded the number of hosts, because the further archives ignored hosts.

**Fix.** [A limit for each host](../../decisions/archive-hosts.md), in `ArchiveHosts`. Such a drain is refused, and `baton status` warns where no placement meets the limit.

**Tests.** `ArchiveHostsTest` of the simulator: its five scripts and two of its three random seeds failed before the fix. Every converged simulation now ends with the check `archive_hosts`. The script that showed it gets the refusal, and its control holds. 150 seeds with archives and 2 to 4 members per host pass.

**Cost.** Three hosts cannot be drained. Two hosts have four default archives, not three. While one of three hosts has no working disk, its archive stays failed, so the crash of another archive member delays delivery until that is replaced.
The leader applies the rule, so a group at level 2 has it whenever an upgraded member leads. A member of 0.4.0 still submits such a drain: the drained host then keeps its archive, and the command times out.

**A regression of this fix.** A model that tested it stopped one of three hosts, as a rolling upgrade does, with snapshots of 20 s. The leave timed out after 10 s, and ended as an eviction.
The next set had four archives with two snapshots, and the leader waited for three. It now adopts four archives on two hosts once each host has a snapshot.
As with two snapshots of three, every write quorum includes one, and so does either host. The set and its quorum of three are unchanged, so no host has a write quorum.
Adopting the two synced archives first was rejected: it needs a second view, and neither could fail meanwhile.
`ArchiveHostsTest.leaveOfTheThirdHostWaitsForNoSnapshot` shows it, and also restarts without either host's directories before the new snapshots exist.
The script that showed it holds in 4 of 6 runs, after 0.4 s, and its control on 0.4.0 in 2 of 3. All three failures are the older known issue O60: the leader heard of the archive member's leave first,
and made the host's other member its successor, whose own snapshot then outlasted its `leave-timeout`. The group recorded both as left, without an eviction.
