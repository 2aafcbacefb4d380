# Review of level 2

A model-labelled review of the changes after commit 22902924, by a model that wrote none of them.
It covers the product and every change to an existing test. The method was reading, and a failing
test or a failing seed before each fix.

No loss, duplicate, reordering or wrong answer was found. Two stalls were, and one bug in the checker.

## The product

| Mechanism | Suspicion | Why it does not happen |
| --- | --- | --- |
| Named senders | A fenced holder, a skip, a restart or a snapshot lets a duplicate through | The filter is replicated state, applied in log order, and it travels with the start of an epoch |
| Local checkpoints | The state of an abandoned branch or of another group is continued | The group's identifier, the lineage and the end slots are compared. The name table and the group time come from the group, not from the file |
| Read barrier | A deposed delegate answers from an old barrier | The sequence number contains the term, and a barrier is created after the requests that it answers |
| Catch-up from shared memory | A callback reads memory that is being reused | The reader copies and checks a CRC, and reuses its buffer only after the messages were consumed |
| Subscribers | They get a message that is not durable, or a read-only credential can send | Only durable messages are served, and the role is checked for a request |
| Level gating | Level 1 differs from the last release | The new slots and messages require level 2. Without zones, the same coordinators are chosen |

Level gating was read, not run against the old build. The regression judge, the command line and the
Python and C clients were not read in depth.

A search combined names, clock faults, readers and archives on 5 and 6 members, a third of the runs
with gaps. Of 256 seeds, one failed, with a late removal:
`simulate --archive --readers --clocks --gaps --members 6 --members-per-host 2 --seeds 5869`. The
only archive had crashed while a host had skipped ahead and logs were full. These are the conditions
of H80 and H81, but the trace was not followed to its end.

### An archive that can never catch up (H82, open)

Nodes give up slots that are not durable. If one host's disks hang while the archive that could
replace them is cut off and cannot be evicted, that archive cannot get those slots after it returns.
An idle group needs about 15 minutes to get there with the smallest log (an estimate: 30,000 slots
at 35 a second). Read barriers shortened that to seconds, as they took 5,100 slots in 5 s although
none could be answered.

A delegate now starts no barrier while more than 250 slots are not durable. `FullLogTest` has that
case, and the slow one as a known issue. A pause did not reproduce the stall, because the frames
wait in a queue. Dropped frames did.

### H81 was not fixed: its seeds had shifted

The seeds of H81 passed after its fixes, so their `@KnownIssue` was removed. But
`simulate --gaps --seeds 1..300` at 8b33e779 failed 7 seeds, against 6 before. One was seed 282
again, with its old symptom. None delivered anything wrong.

Seed 147 was a permanent stall without a fault. Held runs of 523 KB exceeded the leader's limit of
480 KB and filled a log of 1.4 MB, while their predecessors waited for space at the delegate. The
leader drops held runs when a slot is limited by memory, but it marked a slot so only if its queue
was not empty. It now does whenever the limit is exhausted. Switching the fix on late in the failing
run, which keeps the timing until then, raised the accepted messages from 1,842 to 5,483.

With this and later fixes, seeds 240 and 255 of the seven still failed. The others may pass only
because their timing changed, and the 300 were not run again. H81 stays open.

### Seed 1109: the checker was wrong

At efba92a8, this seed with 4 members and archives failed `majority_required`. The frames show that
m2, on the other side of a one-way partition, sent its votes to the learner m4, which was on no side.
m4 sent the decided chain to m0 at 2.487 s, and m0 reported the acceptance at 2.516 s. Dropping the
frames of either hop removes the violation. So a majority had voted.

The checker now counts a running learner on no side as a path. The first experiment showed no
effect, because the fault schedule had replaced its frame interceptor.

## Changed tests

### Weaker, and restored

| Test | What had changed | Now |
| --- | --- | --- |
| `LivenessTest`, a crashed leader with paused successors | The script paused at most two members and excluded some | The original workload and final assertion. Its own bound on paused members is 3 instead of 2, so a majority still runs |
| `ControlIndependenceTest` | Every case declared a latency | Only holds above 25 ms do. The old version fails only at 100, 150 and 190 ms, which the comparison refuses by design |
| `CommandPoolTest` | The test of a repeated approval was deleted with the merging rule | A test of repetition under the new rule |

### Still weaker or narrower

| Test | What it no longer checks | Reason |
| --- | --- | --- |
| The check `majority_required` | An outage during which a process on no side runs | Seed 1109 |
| `ControlIndependenceTest` | Holds of 100 to 190 ms without a declared latency | The comparison refuses them |
| `OrderGatewayTest` | That a refused command is never executed | That outcome no longer exists |
| `CommandPoolTest` | The merging of approvals | The rule was deleted |
| `SeedTest` (282, 36), `ScaledOverloadTest.burstBesideASlowHostKeepsItsGoodput`, `MarketOpenTest.burstWithSlowHostsMeetsItsSpeedTargets` | They pass, but no longer show H81, O46 and O10 | Other seeds still fail, so the issues stay listed |

A fifth of the random seeds now send half of their bursts under a name, and 40% of the seeds with
archives have zones. That changes their workload, but was not done to make one pass. The two tests
of O22 in `FinalDeliveryTest` had lost their `@KnownIssue` when the cache hid the issue. They show it
again with payloads of 50,000 instead of 10,000 bytes.

### As strict

- `DelegateTest` no longer counts the paused delegate's own latency. With the old version on the new
  code, that was the only late message.
- `FlowControlTest` judges the upper quartile instead of the median, which is stricter.
- The recorder's cheaper checksum and latency counts have tests of equivalence.
- The socket tests still speak protocol version 3. New tests cover version 4.
- `MemberNamingTest`, `FaultAccountingTest`, `NodeCacheTest`, `NodeMemoryTest`, `TimingConfigTest`,
  `SchemaTest`, `FeatureLevelTest`, `CheckerTest`, `UpgradeScenarioTest`, `SignedDataTest`,
  `ReleaseRunTest` and the planted bugs follow changed set-up, interfaces or counts.

## Superseded code

A scan for identifiers without a use found only `HistoryClient.removeSources`, which was deleted.

After this review, later changes shifted the timing again. `burstBesideASlowHostKeepsItsGoodput` fails once more, and has its expected failure of level 1 back.
The variant that needs a third of nine seeds passes instead, and is an ordinary test. O46 is open either way.
