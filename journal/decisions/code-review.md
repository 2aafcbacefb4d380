# Code review

A model-labelled review of the code added after commit 0c1928c: shared memory, the allocator, the
TLS and socket path, the archive's format, generated stubs and codecs, the replacement of the
protocol thread, the warm-up group, and the changes to the checks. The method was reading, and a
failing test before each fix. No way to lose, duplicate, reorder or corrupt a message was found.
Membership, the log and the order modules were not read.

## Fixed

| Problem | Fix | Test |
| --- | --- | --- |
| A multicast trial has its own block store, which ran an eviction pass over the shared memory as it started. A pass deletes each segment that is unchanged since the member's previous pass, which could be milliseconds old. The host then had to recreate segments, and repair unread blocks, during the swap. The cost in latency was not measured. | Only the live store evicts. The simulator had hidden the bug by giving each store its own memory handle. It now has one per process, and rejects two passes within 10 s. | `SharedMemoryTest`, which 40c16fc0 deleted |
| RFC 8446, section 5.5, allows about 2^38.5 bytes per AES-GCM key. BoringSSL updates a key only on request, and nothing requested it. A link at 122 MB/s reaches the limit in 53 minutes. | A member closes a TLS connection with the usual notice after sending 128 GiB. The next frame opens a new one. | `TlsTest` |
| The check of a restart's majority counted joiners that had provably never voted, so 2 of 5 voters and 2 former learners passed. | It uses the evidence of `Transitions`, like the other majority checks. | `RestartCheckTest` |

## Suspected, but correct

| Suspicion | Why it does not happen |
| --- | --- |
| A stopped writer resumes and overwrites a segment that others read | Overwriting needs a claim, which excludes pins. An eviction changes the version, and with it the file. |
| A stale location returns another block | The reader pins the segment, and then compares the whole key. Each trial reserves new module ids, and so has its own keys. |
| A killed creator leaves a short file | Its segment stays claimed until it is evicted. |
| The disk or delivery thread reads unmapped memory | Each buffer holds a reference to its mapping. `PendingEntry` retains its blocks, and the store releases a block only after the application has consumed it. |
| Netty frees the memory under a recycled or mapped buffer | In the source of 4.2.21, the wrapping constructor of `UnpooledDirectByteBuf` slices its argument and never frees it. |
| A direct write overtakes bytes in Netty's queue | With a water mark of 1 byte, the channel is writable only while that queue is empty. |
| Removing `SslHandler` frees the engine | It releases one reference, and `TlsStream` has retained another. |
| A key update of the JDK's engine stalls a write | In the source of JDK 25, `wrap` emits the queued record first, which `TlsStream` counts as progress. |
| A corrupt block overruns a decompression buffer | zstd-jni and lz4-java's safe decompressor check both ranges, and pass the target's size to the native code. |

`SslHandler`, BoringSSL, zstd-jni and lz4-java were read in public copies that may differ from the
versions in use.

## Changes to the checks

| Commit | Change | As strict as the promise? |
| --- | --- | --- |
| 59f8469 | Unannounced joiners count towards a restart's majority | No; tightened, see above. A joiner at the address of a member of the last view can still count twice. |
| 59f8469 | A swap that only a replay reports is allowed | Yes. It never discards an earlier requirement. |
| 6f82de7 | An observer's own pause postpones its deadline for a removal | Yes. The pause must exceed 1 s and end together with an outage of the majority. |
| b4ca683 | A join may time out, and a group may end with its last member's leave | Yes. A timeout is a violation if a seed was a member throughout. |
| 17af772, 0528a89 | Fewer excuses | Stricter. Simulated runs still skip liveness when a majority crashed after an unannounced eviction, and restart the 5 s after severe network faults. |
| 84dc958 | The module kit observes at least 7 s instead of 1 s | Stricter. |
| 333f711 | Stale disks restart first | Stricter. Other disk faults are suspended during the sequence, which contains a power loss. |
| 3d47d67 | A black-box client records that it has settled before it finishes | Stricter. |
| 4847186, 4206dbb | One clock read per batch; intervals stay open for longer | Yes. Latency can only be overstated, and every delivery is still checked. A killed member loses the samples of its open intervals, which are more when it lags. |
| b0a3888 | A benchmark's limits cover its last window | Yes. Scenario files are unaffected. |
| 594d716 | A jar is authorized by a signed request that names its hash | Yes. Unsigned, altered and extended jars are still refused before their code runs. Joiners and restarts use the same loader call, but the refusals are tested only at the loader. |
| 09be363 | A restart test has 3 members instead of 2 | Yes. Its setup waits for 3 archive members, so it could not pass before. |

## Structure

`docs/architecture.md` makes the service model and the layout evident, and the build enforces the
direction of the dependencies. The core and the runtime name no algorithm; only the defaults in
`MemberConfig` do. A search for repeated runs of six lines found option declarations and
constructors, and one repeated branch in `Zstandard`.

The rule that avoids silent repair sources moved from `BlockRepair` to `RepairSources`. The two
`AdaptiveTimeout` classes grow and decay differently, so a merge would change behavior. The
detectors' class is now `SuspicionTimeout`.

## Second review

Also model-labelled. It covers the main source from 32648ac to 0fbb72c, with the log and the election,
and the test changes below. It found no way to lose, duplicate or reorder a message: on the data path,
those commits change only when runs, slots and commands are sent or repeated, and who is asked for them.

The first three rows were run with their fixes removed. The last two were judged by reading.

| Commit | Test | Verdict |
| --- | --- | --- |
| 32e7d23 | `RestartCheckTest` | Stricter. It fails without the new filter. |
| dca417f | `EvictionTest`, `OverloadTest` | Only additions. They fail without bb09e43 and without `delaysEviction`. |
| 96f91ea | `CongestionTest` | Its limit grew from 2 to 3 s, and its delay to 20 ms, so the versions are not comparable. It fails with an outage threshold of 200 s. |
| d7d5f38 | `HandshakeTest` | As strict. The refusal must still name both versions. |
| 4b51c1d | `RoutesTest` | Looser by the one hop that a separate writer adds, in two of four cases. Links, upload and the documented 4 hops at 400 members keep their limits. |

490c43f had no test. A second takeover in a row did not separate the versions (0.81 to 0.91 s against 0.91
to 1.0 s). A takeover behind 13 demoted ranks does: 0.81 to 0.89 s against 1.11 to 1.13 s in six seeds.

### Costs of the reviewed changes

The longest time without an acceptance at one sender, in one simulated run each:

| Fault | Outbox and lag policy of 32648ac | Of 0fbb72c | Cause |
| --- | --- | --- | --- |
| The sender's links to all but the coordinators lose every frame for 60 ms; 12 members, 1 ms delay | 110 ms | 360 ms | The lane advances, so the lost run counts as queued |
| The same with 20 ms delay | 500 ms | 3,670 ms | The same |
| One blocked application and one silent crash; 20 members | 20 ms | 790 ms | Senders wait for a backlog that cannot drain |

A run now counts as lost once a later run to the same writer is ordered, and senders no longer wait for an
application that consumes nothing. Each has a test. A sender's last run still has the long timeout.

### Readers of deleted files

`Disk` promises that open files stay usable, but `GradualDeletion` truncated them. A slow reader got an
`EOFException`. One that read the size of its last listed segment after a truncation would have taken it
for an incomplete write, and returned a short result; that race was not reproduced.

| Option | Assessment |
| --- | --- |
| A better error message | Leaves the short result |
| Count the readers in `FileDisk` | Misses `baton archive read`, which is another process |
| A hard link per reader | Needs write access, and outlives a killed reader |
| A shared lock per reader (chosen) | Works across processes, and ends with the process |

A file with a reader is freed in one step when the reader closes it, which can delay syncs once. A
reader whose next segment has been deleted now says so.

### Structure

| Class | Finding |
| --- | --- |
| `StackMember` | Split into the API, `Lifecycle`, `StackDriver` and `MemberModules` |
| `ReplicatedLog` | `SlotReceiver` now merges received slots. Twelve seeds kept their trace hashes |
| `BlockRepair` | `NoBlocks` replaces the empty request |
| `Election`, `RestartModule` | One state machine each, whose safety argument a split would scatter |
| `BlockStoreModule` | Already delegates writing, sharing, announcing and repair |
| `Block`, `AdminClient` | One format, and one client |

The packages below `org.baton.core` have no dependency cycle.

## Third review

Also model-labelled. It covers flow control, resending and the grid from 0fbb72c to 0dc59e8, and found no way
to lose, duplicate or reorder a message. Reading found the first two bugs below. A sweep of 100,000 seeds,
30,000 with an archive and 20 at 400 members found the other two, in older code.

| Problem | Fix |
| --- | --- |
| Only an acceptance ended a window of `QueueDelayLimit`, so the limit outlasted any idle time. An empty queue admitted 320 of a burst of 1,000. | An idle window ends the limit (5bcda82). |
| An application that blocked soon after an overload kept its measured rate for 10 s. It delayed all senders by 4.7 s in the new test. | It stops counting after 1.5 s without progress (73d563f). |
| Archive seed 22532: a member joined and was evicted after the end of the recovered archive, so `resolve` returned `SENDER_UNKNOWN`. | The view record lists the last 256 departed members (bc6d327). Adding the archive's learners would have covered this seed, but not a later joiner. |
| Seed 80331: two coordinators behind a one-way partition opened rounds alternately. Each round postponed the third, so the majority stalled until the partition healed. | A coordinator without contact with a majority yields to another candidate (4002285). The third now starts after 2.2 s. |

With those fixes, the sweep failed only in archive seed 28588, where the checker was wrong. A view of 6 voters
was committed and on disk, but power was lost before its announcement. Four of the 6 restarted the group, and
the checker counted 4 of the previous 9. The histories do not show that eviction, so the simulator now passes
each member's committed view to the checker (b1ebe04).

Ten power losses on five machines lost none of 152,277 accepted messages at 0dc59e8. `docs/archive.md` has the
ten with the fixes.

| Test | Verdict |
| --- | --- |
| `SendQueueTest` | As strict. It checks the same run boundaries at the real limit. |
| `RoutesTest`, `Overlay` | Looser, by the cost of the new grid. With 160 blocks for both, the depth grew from 3 to 4, and the highest upload ratio from 1.19 to 1.30 at 400 members and from 1.21 to 1.27 at 1,000. 75e17c5 added a bound for a grid with demoted members. |
| `CongestionTest` | The new case fails without the check for an overtaken run. |
| `OverloadTest` | The new cases fail without, respectively, the exemption of a blocked application, each `BacklogGauge`, and the index limit. The sustained overload passed without `SaturationGauge`, and without the share in `SendCredit`; 75e17c5 added tests for both. |

## Fourth review

Also model-labelled. It covers cecd979 to e267954: the send window, the repair budget, the pre-vote, the
detection of members that cannot receive, and the restart check. It found no way to lose, duplicate or reorder a
message, and one bug that starved a sender.

`OutboxModule` took each short run for a sign of an empty queue, and paused. A run also ends early if the next
message does not fit. `RunBuffer` now marks such a run as full (74df55f). Asking the queue after the multicast
would have been simpler, but each message that arrived meanwhile would have become a tiny run.

| Virtual time to accept 300 messages of 140 KB; 5 members, one run each | Before | After |
| --- | --- | --- |
| 1 ms delay | 100 ms | 100 ms |
| The same, with 100 B before each | 530 ms | 80 ms |
| 20 ms delay | 1,900 ms | 1,900 ms |
| The same, with 100 B before each | 11,690 ms | 2,010 ms |

| Suspicion | Why it does not happen |
| --- | --- |
| A small window blocks a message of 1 MiB | A sender with nothing in flight may always send one message. On saturated links of 4 MB/s, it was accepted after 1.6 to 2.1 s in three seeds. |
| The repair budget starves a requester | Neighbors are exempt, the budget refills with time, and any positive budget admits a whole block. |
| Standbys now also report members that cannot receive, so a leader with broken links evicts those members | The leader's links to 2 to 20 members were broken, in one or both directions. None of 63 runs at 7 to 60 members evicted one. `KnownFailureTest` keeps a case, which fails without `isOwnLinkFaulty`. |

| Test or check | Verdict |
| --- | --- |
| `RestartCheck` | As strict as the promise. A later view replaces the announced one only if a majority of the announced one committed it, and then needs its own majority. The evidence is the members' own status, and only the simulator supplies it. |
| `SendQueueTest`, `LagPolicyTest`, `EvictionTest` | As strict. Their limits and assertions are unchanged. |
| `SaturatedNetworkTest` | New. Both cases fail with a constant floor of 24 MiB, and the `striped-tree` case without the repair budget. |
| The others | Only additions. |

### Assumptions about the JDK and the file system

The sources are `src.zip` of JDK 25 and the Linux manual pages. The method was reading.

| Subject | Documented behavior | The code |
| --- | --- | --- |
| `FileChannel.force` | Durable only on a local device. `fdatasync` also writes a changed size. | Correct; `docs/operations.md` now asks for a local device. |
| Directory entries | Need a sync of the directory | `RecordWriter` syncs the file, renames it and syncs the directory. `FileDisk` syncs the parent of each directory that it creates. |
| `ATOMIC_MOVE` | Replacing the target is implementation specific | Correct on Unix, where it is one `rename`. Both names are in one directory. |
| A failed sync | Reports `EIO` or `ENOSPC`, with no promise for a retry | `WriteGuard` makes the failure permanent, and no file is reopened for appending. |
| File locks | Closing any descriptor releases the process's locks | `FileDisk` and `HostDirectory` open a lock file once per process. For readers, see below. |
| Mapped files | An access beyond the end raises `SIGBUS`, and `force` need not cover a mapping | Shared files are written in full first, and never truncated. The archive maps nothing. |
| `Arena.close` | Protects only accesses in the arena's own scope | `Segment` uses the global scope on purpose, and relies on its reference count. |
| `nanoTime` | The origin is arbitrary, and may differ between JVMs | The simulator gives each member a random origin, which may be negative. The scenario runner assumes one origin per machine; `Command` now says so. |
| Thread priorities | Inherited; a nice value is per thread on Linux | Only latency depends on them. HotSpot's handling of `ThreadPriorityPolicy` was not checked. |

A search for repeated runs of six lines found four identical pairs in 836 files: option declarations, the
copy methods of `ClusterSettings`, a test fake, and calls to two unrelated classes in `Zstandard`. None was merged.

## Open

- `StandbyLinks` assumes that lane writers have the first 12 ranks, which is a choice of the
  built-in multicast modules. Another module would only pay for handshakes. A fix needs a service
  request by which a module names its future peers, which is too much API for that gain.
- `RuntimeMember` forwards about 15 methods to `StackMember`.
- `BlockStoreModule` and `ReplicatedLog` take a boolean that turns them into a trial's variant.
- `WarmUpGroup` installs the first three modules of each kind, so it depends on the order of the
  class path.
- A process loses its POSIX locks on a file when it closes any descriptor of it. If a process other
  than the member has two readers of one file, the second can therefore still get an `EOFException`.
- A thread inherits its creator's priority. With `bin/shared-cores.options`, a `swap` from a callback can
  start a background thread at the delivery thread's nice value. Only latency depends on it. This was not reproduced.
- If direct memory runs out after a partial socket write, the member fails, but its last flush may
  append frames to the truncated one. TLS and block checksums reject that; plaintext control frames
  have no checksum. This was not reproduced.
- An application that reads a payload after its callback can crash the JVM. `Message` now says so.
