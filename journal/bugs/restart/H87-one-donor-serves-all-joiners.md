# H87: all joiners downloaded the snapshot from one donor at once

**Found by** a model that tested 0.4.0 on 40 machines. In a restart of 400 members with 64 MiB of state, the founder's heap reached
1.2 GB, and it lost its lease. A second model reproduced it with 23 members on one machine.

**Cause.** A donor accepted any number of receivers, each with a window of 2 MiB. All of them advanced equally, so none finished early enough to
become a donor. No joiner changed to an idle donor, and each member of a host downloaded its own copy.

**Fix.** [The decision](../../decisions/upload-turns.md) has the options.

- `UploadQueue` admits two receivers on other hosts and three on the donor's. The others get `Preparing` with their position, which is no error.
- A busy donor names its last receivers, which serve as soon as they have restored. A waiting joiner asks up to three donors in 500 ms.
- `DonorSelector` lets only a host's first learner ask another host, and only one member of that host.

**Tests.** `ManyJoinersTest`, both cases of which fail without the fix, and the cases of `StateTransferTest` with several joiners.

| Run | Before | Fixed |
| --- | --- | --- |
| 23 real members, 8 MiB, links of 6 MB/s | 36 and 38 s. The founder sent 21 and 23 copies, and its heap rose by 3.2 MiB per joiner | 12 s, 4.1 copies, a heap of 14 MiB |
| Simulated restart, 36 members on 12 hosts, 3 MiB, 4 MB/s | No view in 60 s, 72 copies from one host | 6.4 s, at most 6 copies from one host, and one into each |
| The same processes with 64 MiB and 120 MB/s | Not run | 15 s, 4.0 copies, a heap of 14 MiB |
| Simulated restart, 400 members on 40 hosts, 4 MiB at 7.5 MB/s, which takes as long as 64 MiB at 120 MB/s | Not run | 10.0 s, at most 8 copies from one host, and one into each |
| Simulated return of five of the 12 hosts | Three copies into each host | One |

**Cost.** A host's other joiners wait for one restore and one more `takeSnapshot`. A joiner now prefers a coordinator on its own host to a
member on another. A first learner that crashes silently delays the others by 2 s, and one whose `restore` hangs by 10 s.

**Beside 0.4.0.** An old joiner waits in a new donor's queue, but does not move or share a download. An old donor has no limit.
The 23 real members restarted in 39 s with new archive members and old joiners, and in 17 s the other way round.

**Wrong guesses.** The first version took a host's first learner from the current membership. Each promotion reorders the learners, so hosts downloaded
up to three copies. The order is now that of the joiner's admission. It also ended a turn when the last chunk was sent. With 3 MiB of state, most of each
transfer was then uncounted, and the founder's host sent 8 of 11 copies.
A learner that had failed as a donor was also avoided after its promotion, so with restores of over 10 s a host's members joined one by one.

**A regression of this fix**, found by a model that tested it. With the first learner's disk frozen during its download, the host's other joiners waited without a timeout,
because only the restore had one. A learner whose download stalls while a write is pending now refuses its waiting joiners, and the next learner downloads.
`StateTransferTest.secondLearnerOfAHostReplacesOneWhoseDiskHangs` fails without that. A disk that is slow, but never stalls the download, still delays the host's other joiners.

**A stale donor.** A model that tested this fix had a memory-only group evict the later joiners of a host, with restores of 8 s. The first joiner served them before it consumed its backlog, so they needed the history of two restores.
A learner now takes its snapshot after the slots that it had queued at the request (`ManyJoinersTest.firstJoinerOfAHostConsumesItsBacklogBeforeItServesTheOthers`). If that takes over 2 s, the joiner asks a voter.
