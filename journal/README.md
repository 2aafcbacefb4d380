# Journal

One file for each design decision, and for each bug. An id can name several bugs. Entries describe the code at their time, so their paths and figures can be outdated.

## Decisions

- [A thousand members on the new message path](decisions/a-thousand-members.md)
- [What an application can do to Baton's threads](decisions/application-threads.md)
- [When a message is accepted](decisions/archive-acceptance.md)
- [The archive's file format](decisions/archive-format.md)
- [No host has a majority of the archives](decisions/archive-hosts.md)
- [Backlogs under overload](decisions/backlog-control.md)
- [The baseline](decisions/baseline.md)
- [Batches in an overload](decisions/batches-in-an-overload.md)
- [One batch interval](decisions/batching.md)
- [Checking nodes and restarts from outside](decisions/black-box-nodes.md)
- [Bounded turns, and timeouts on a starved host](decisions/bounded-turns.md)
- [Who replaces the coordinators](decisions/candidate-order.md)
- [A catch-up as a pipeline](decisions/catch-up-pipeline.md)
- [History, and catching up from it](decisions/catch-up.md)
- [The tests that changed in 0.4.0](decisions/changed-tests-of-0.4.0.md)
- [Catching up must cost less than keeping up](decisions/cheap-catch-up.md)
- [The time of the checks](decisions/ci-time.md)
- [Code review](decisions/code-review.md)
- [Workers compress and decompress](decisions/codec-workers.md)
- [Start-up time of operator commands](decisions/command-startup.md)
- [Comparisons with the baseline, the peers and the relay](decisions/comparisons.md)
- [Block compression](decisions/compression.md)
- [What the fixes of 0.5.0 cost on the message path](decisions/cost-of-the-fixes-of-0.5.0.md)
- [What the fixes of 0.3.0 cost on the data path](decisions/cost-of-the-fixes.md)
- [Credit after an outage](decisions/credit-after-an-outage.md)
- [The data path: one lane per voter, ordered by cuts](decisions/data-path.md)
- [400 members on one machine](decisions/dense-machines.md)
- [An index of the data directory](decisions/directory-index.md)
- [Delivering only what is durable](decisions/durable-delivery.md)
- [A reader knows what is durable (W20, W21, L6)](decisions/durable-marks.md)
- [Who proposes slots, and what an order module owns](decisions/endorser.md)
- [Epochs and rounds](decisions/epochs-and-rounds.md)
- [Eviction](decisions/eviction.md)
- [Records that can gain fields](decisions/evolvable-records.md)
- [A swap names the modules that it expects](decisions/expected-modules.md)
- [Failure detectors](decisions/failure-detectors.md)
- [Feature levels](decisions/feature-levels.md)
- [Figures of earlier releases](decisions/figures-of-earlier-releases.md)
- [Every final answer, and why no crash changes it](decisions/final-answers.md)
- [The first jar](decisions/first-jar.md)
- [A node's log has a fixed size](decisions/fixed-log.md)
- [One window](decisions/flow-control.md)
- [Founding is a one-time act](decisions/founding-authorization.md)
- [Founding](decisions/founding.md)
- [Gaps, and one reader of the history](decisions/gaps.md)
- [How a frame names its group](decisions/group-identity.md)
- [Shutting down the whole group](decisions/group-shutdown.md)
- [Group time and ticks](decisions/group-time.md)
- [The cost of measuring](decisions/harness-cost.md)
- [History checking](decisions/history-checking.md)
- [Huge pages](decisions/huge-pages.md)
- [An independent check of release 0.4.0](decisions/independent-check-of-0.4.0.md)
- [An independent check of level 2](decisions/independent-check-of-level-2.md)
- [An independent check of the short path](decisions/independent-check-of-the-short-path.md)
- [Joining and founding](decisions/joining.md)
- [The limit of a late sender](decisions/late-senders.md)
- [Slow nodes become leaves](decisions/leaves.md)
- [One liveness table](decisions/liveness.md)
- [Restart from a local checkpoint](decisions/local-checkpoints.md)
- [The local socket](decisions/local-socket.md)
- [Logging that cannot block](decisions/logging.md)
- [Counting the runs that a multicast module loses](decisions/lost-runs.md)
- [The mechanisms and the size of the core, recounted](decisions/mechanism-counts.md)
- [The daemon's config file and its graceful leave](decisions/member-daemon.md)
- [The member's JVM](decisions/member-jvm.md)
- [Memory over 520 swaps](decisions/memory-over-many-swaps.md)
- [Model checking the log and the restart](decisions/model-checking.md)
- [Evidence before the commit](decisions/module-comparison.md)
- [Whose fault it is](decisions/module-faults.md)
- [Module loading and authorization](decisions/module-loading-and-authorization.md)
- [What the guarantees promise about a module that ends its process](decisions/modules-that-end-their-process.md)
- [Multicast overlays](decisions/multicast-overlays.md)
- [Named senders](decisions/named-senders.md)
- [Emulating the network of a scenario](decisions/network-emulation.md)
- [The newcomer test](decisions/newcomer-test.md)
- [A node's memory](decisions/node-memory.md)
- [The host as the unit of networking](decisions/nodes.md)
- [Observability](decisions/observability.md)
- [One round of the log for a durable message](decisions/one-round.md)
- [One wake-up for each member and slot](decisions/one-wake-up.md)
- [How slots, votes and decisions travel](decisions/order-overlay.md)
- [How a setting's command knows that it is done](decisions/ordered-settings.md)
- [Latency of some of the senders](decisions/overload-limits.md)
- [Goodput through probes, takeovers and recovered hosts](decisions/overload-recovery.md)
- [Services that jars define](decisions/own-services.md)
- [The pace of the fastest two thirds, and the median sender's latency](decisions/pace.md)
- [The layers of the core](decisions/package-layers.md)
- [Stalls while one member is paused](decisions/paused-members.md)
- [A delegate polls, within a budget](decisions/polling.md)
- [Segments over preallocated zeros](decisions/preallocated-segments.md)
- [The read barrier](decisions/read-barrier.md)
- [Recovery and the tail on 40 machines](decisions/recovery-on-40-machines.md)
- [No relays at 40 nodes](decisions/relays.md)
- [Repair that cannot overload a link](decisions/repair.md)
- [Repeated openings of a name on one connection](decisions/repeated-openings.md)
- [One measure of slowness](decisions/response-times.md)
- [Views on disk, and the restart](decisions/restart-from-disk.md)
- [How waiting members poll](decisions/restart-polling.md)
- [A restart needs no jar (H64, H69, H75, H77)](decisions/restart-without-jars.md)
- [Review of level 2](decisions/review-of-level-2.md)
- [A review of the short path](decisions/review-of-the-short-path.md)
- [The scenario runner](decisions/scenario-runner.md)
- [A view of one restarts only by force, unless it is sealed](decisions/sealed-view.md)
- [40, 400 and 1,000 separate machines](decisions/separate-machines.md)
- [The service model](decisions/service-model.md)
- [One copy of each block per host](decisions/shared-memory.md)
- [Costs in the simulator](decisions/simulator-costs.md)
- [The simulator: what it models, and how well it finds bugs](decisions/simulator.md)
- [A lagging node skips ahead](decisions/skipping-ahead.md)
- [What a turn and a slot cost](decisions/slot-cost.md)
- [Followers set the rate of slots too](decisions/slot-rate.md)
- [Space for a vote](decisions/space-for-a-vote.md)
- [A lagging host keeps what it has received](decisions/spool.md)
- [The stages of a message](decisions/stage-latency.md)
- [Where the history starts](decisions/start-of-the-history.md)
- [Transfer of snapshots and jars](decisions/state-transfer.md)
- [Members without state](decisions/stateless-members.md)
- [Checks that could not fail](decisions/stricter-checks.md)
- [Subscribers read the archives](decisions/subscribers.md)
- [What a swap costs a member](decisions/swap-cost.md)
- [Requests that run once, and rollbacks that go one way](decisions/swap-history.md)
- [Switchover: rebind, cold start or barrier](decisions/switchover.md)
- [The stalls at a takeover, a failover and a leave](decisions/takeover-stalls.md)
- [Taking over a node](decisions/takeover.md)
- [Threads, and a handler that never returns](decisions/threads-and-watchdog.md)
- [Where the time goes on 40 machines](decisions/time-on-40-machines.md)
- [Transport: buffers and TLS throughput](decisions/transport-buffers.md)
- [Transport: the event loop, stalls and handshakes](decisions/transport-connections.md)
- [Two apparent regressions](decisions/two-regressions.md)
- [How a source shares its uploads](decisions/upload-turns.md)
- [The cost of a frame, and what limits a group on one machine](decisions/wake-up-cost.md)
- [Limits and weakened checks](decisions/weakened-checks.md)
- [The window on hosts that keep pausing](decisions/window-on-noisy-hosts.md)
- [Zones](decisions/zones.md)

## Bugs: api

- [H100: with slow syncs, read barriers never completed](bugs/api/H100-slow-syncs-starve-barriers.md)
- [H17: the delivery thread was replaced](bugs/api/H17-delivery-thread-is-replaced.md)
- [L36: a named send threw, and was delivered](bugs/api/L36-named-send-throws-but-is-delivered.md)
- [L39: a member reported a shutdown's last index, which it lacked](bugs/api/L39-gap-at-shutdown.md)
- [L4: a send that fails halfway](bugs/api/L4-send-fails-halfway.md)
- [O10: two different stateful applications can share a group (no fix is possible)](bugs/api/O10-different-applications.md)
- [O35: short actions of send futures overlapped](bugs/api/O35-result-actions-overlap.md)
- [O7: `close()` on an interrupted thread, and the Python client's recovery](bugs/api/O7-close-and-resolve-limit.md)
- [A daemon exited instead of rejoining during a certificate renewal](bugs/api/O7-rejoin-during-renewal.md)
- [A reason combined one member's name with another's id](bugs/api/W15-node-named-as-member.md)
- [W16: on a follower, `getStatus()` was older than the running `onView`](bugs/api/W16-status-older-than-view-callback.md)
- [W22: a joiner ignored `archiveMembers`, and O44: spellings in the config file](bugs/api/W22-ignored-founding-settings.md)
- [W37: under `LC_ALL=C`, commands printed `?` for other characters](bugs/api/W37-text-in-the-c-locale.md)
- [W39: after `upgrade finalize`, one wrong clock of three set the group time](bugs/api/W39-wrong-clock-at-level-1.md)
- [`SENDER_UNKNOWN` came from old state](bugs/api/W4-sender-unknown.md)
- [W40: a lone founder's dry run made its wrong clock the group time](bugs/api/W40-dry-run-starts-group-time.md)
- [The status and `onRoles` were wrong around joins and leaves](bugs/api/W5-status-and-roles.md)
- [Monitoring hid outages](bugs/api/W6-hidden-outages.md)
- [W9: a swap id with an unpaired surrogate split the replicated state](bugs/api/W9-unpaired-surrogate.md)
- [Three small faults in the result thread, `baton send` and `warmUp`](bugs/api/send-result-warm-up-faults.md)

## Bugs: archive

- [H103: a linked backup of a group's only archive could be invalid](bugs/archive/H103-linked-end-mark.md)
- [H106: an unreadable archive hid another one with the same entries](bugs/archive/H106-unreadable-archive-hides-a-copy.md)
- [H18: a jar larger than the free disk space stopped the group](bugs/archive/H18-jar-exceeds-free-space.md)
- [A member could not terminate while a disk write hung](bugs/archive/H25-hung-disk-blocks-termination.md)
- [H29: one full temporary directory blocked the restart](bugs/archive/H29-full-temporary-directory.md)
- [H29: the fallback for spool files selected a read-only data directory](bugs/archive/H29-spool-on-read-only-disk.md)
- [A full archive was not marked as failed](bugs/archive/H3-full-archive-not-failed.md)
- [Joiners could not repair a group with too few working disks](bugs/archive/H3-too-few-working-disks.md)
- [A new archive member whose snapshots failed had a veto on joins and leaves](bugs/archive/H36-second-member-without-snapshots.md)
- [One slot exceeded every disk, and the archive members replaced each other for good](bugs/archive/H42-slot-exceeds-small-disks.md)
- [H63: a disk that filled before its segment did stopped the group for good](bugs/archive/H63-segment-fills-the-disk.md)
- [Slow disks stopped delivery for good](bugs/archive/H9-slow-disks.md)
- [H93: an archive with a full disk took its position back every 5 s](bugs/archive/H93-full-disk-returns.md)
- [A restart delivered entries that were only in the page cache](bugs/archive/L11-failed-sync.md)
- [The status listed a departure that a restart then changed](bugs/archive/L15-undurable-departure.md)
- [L20: an aborted swap deleted an archive's history](bugs/archive/L20-aborted-swap-deletes-history.md)
- [L25: a deletion could truncate a file of a backup](bugs/archive/L25-deletion-truncates-a-new-link.md)
- [L28: a wrong wall clock deleted all history](bugs/archive/L28-wall-clock-deletes-history.md)
- [A segment that was truncated under traffic still counted as synced](bugs/archive/L3-truncated-segment.md)
- [L34: a drain put two of three archives on one host](bugs/archive/L34-archive-majority-on-one-host.md)
- [L38: a removed node took a stable slot for durable](bugs/archive/L38-stable-slot-taken-for-durable.md)
- [A second reader released the lock of the first](bugs/archive/O10-reader-locks.md)
- [Small disks stopped the group or its restart](bugs/archive/O10-small-disks.md)
- [A donor was evicted by its second slow snapshot](bugs/archive/O12-repeated-slow-snapshots.md)
- [A former archive member kept its files beyond the history limits](bugs/archive/O15-former-archive.md)
- [O18: a slow archive disk evicted a socket client with a large snapshot](bugs/archive/O18-snapshot-to-slow-disk.md)
- [O51: a lagging host received each byte twice](bugs/archive/O51-each-byte-twice.md)
- [A deleted directory was not rebuilt, and history kept the last inodes](bugs/archive/O6-lock-and-inodes.md)
- [O61: a former delegate's spool files stay (open)](bugs/archive/O61-spool-files-stay.md)
- [Two small wrong answers of the commands](bugs/archive/W10-safe-to-stop-and-evict.md)
- [W11: the abandoned end of the backup's own generation joined](bugs/archive/W11-abandoned-end-of-a-generation.md)
- [W12: `status` called both members of a group of two safe to stop](bugs/archive/W12-pair-safe-to-stop.md)
- [W13: one of two archives was safe to stop, although its only replacement had a failed disk](bugs/archive/W13-safe-to-stop-beside-a-failed-disk.md)
- [W17: `archive read --generation` ended early, with exit code 0](bugs/archive/W17-archive-read-ends-early.md)
- [W19: after a forced restart, `archive read --generation` still ended early with exit code 0](bugs/archive/W19-archive-read-after-a-forced-restart.md)
- [W23: nothing verified a file until it was needed](bugs/archive/W23-unverified-files.md)
- [W26: one stale seed ended a subscription](bugs/archive/W26-subscriber-with-a-stale-seed.md)
- [W30: the background verification missed the end of a finished file](bugs/archive/W30-verification-misses-the-end.md)
- [`archive read` skipped retained messages, and refused intact ones](bugs/archive/W7-archive-read.md)
- [Other writers deleted the temporary file of a running backfill](bugs/archive/backfill-temporary-file.md)
- [An archive was safe to stop beside two failed disks that nothing wrote to](bugs/archive/safe-to-stop-beside-idle-failed-disks.md)

## Bugs: eviction

- [An evicted member was never told](bugs/eviction/H10-evicted-member-not-told.md)
- [H102: a stopped follower stayed for 7 s if its host then failed](bugs/eviction/H102-follower-outlasts-its-host.md)
- [A leave just after a silent crash ended a group of three](bugs/eviction/H19-leave-after-silent-crash.md)
- [A hung joiner kept all others out of a view of one](bugs/eviction/H20-hung-second-member.md)
- [A leave just after a follower stopped ended a memory-only group](bugs/eviction/H33-leave-beside-stopped-follower.md)
- [A connected leaver ended as EVICTED](bugs/eviction/H48-lagging-leaver.md)
- [The second member was evicted during its own snapshot](bugs/eviction/H49-learner-snapshot.md)
- [An evicted node that knew no current address was never told](bugs/eviction/H50-evicted-node-without-addresses.md)
- [Two slow donors stopped a group of three](bugs/eviction/H51-concurrent-donors.md)
- [A lagging leaver lost its last source in a rolling restart](bugs/eviction/H60-leaver-without-source.md)
- [H62: a learner that had crashed during a pause was promoted](bugs/eviction/H62-learner-crashes-during-pause.md)
- [Orderly shutdowns hung](bugs/eviction/H7-leave-never-ends.md)
- [H70: after a restart from disk, an evicted member that knew no current address was never told](bugs/eviction/H70-evicted-member-after-a-restart.md)
- [H74: an evicted member behind a rejecting firewall was never told](bugs/eviction/H74-evicted-member-behind-a-firewall.md)
- [H80: the loss of the archives evicted running members](bugs/eviction/H80-laggards-evicted-with-the-archives.md)
- [A majority waited 16 s for a node that had skipped](bugs/eviction/H80-skipped-blocks-delay-a-pull.md)
- [A member ended as `LEFT` without its last messages](bugs/eviction/L9-leaver-misses-messages.md)
- [L9: `LEFT` after a dropped backlog](bugs/eviction/L9-left-after-close.md)
- [O1: a removal waited for the hung disk of a new archive member](bugs/eviction/O1-hung-disk-of-a-successor.md)
- [O1: a removal is late while the leader keeps changing (open)](bugs/eviction/O1-leader-churn.md)
- [A crash left the view after 6 to 7 s at round trips of 500 to 600 ms](bugs/eviction/O1-long-round-trips.md)
- [A partial partition delayed the new leader](bugs/eviction/O1-partial-partition.md)
- [The excuses in the removal checks](bugs/eviction/O1-removal-checks.md)
- [Slow blocks delayed a removal to 8 s](bugs/eviction/O1-slow-blocks.md)
- [Members crash between a view's commit and its delivery (open)](bugs/eviction/O10-crash-before-view-delivery.md)
- [O22: a lagging member lost its backlog when the group ended it](bugs/eviction/O22-backlog-at-termination.md)
- [Cold joiners were evicted as silent](bugs/eviction/O3-cold-joiners.md)
- [A joiner, or a full temporary directory, got a running member evicted](bugs/eviction/O3-evictions-of-running-members.md)
- [Half a second of TCP resets evicted a running member](bugs/eviction/O3-rejecting-firewall.md)
- [O3: resets within one host evict running members (not a bug)](bugs/eviction/O3-resets-within-one-host.md)
- [Members of one host that started together formed two nodes](bugs/eviction/O3-two-nodes-on-one-host.md)
- [A flapping even split evicted a healthy host](bugs/eviction/O39-flapping-split.md)
- [The checker took a late announcement for a commit without a majority](bugs/eviction/late-view-false-alarm.md)

## Bugs: flow

- [H101: three readers kept an archive to themselves](bugs/flow/H101-three-readers-occupy-an-archive.md)
- [H111: every delegate was saturated for ten seconds after a heal](bugs/flow/H111-saturated-delegates-after-an-outage.md)
- [H112: the group waited for a laggard that consumed nothing](bugs/flow/H112-group-waits-for-a-stopped-laggard.md)
- [Callbacks that waited for capacity or for another thread's send stopped the group](bugs/flow/H13-waiting-callbacks.md)
- [A lagging node took the lead, and kept joiners out](bugs/flow/H14-lagging-node.md)
- [Large messages were repeated while their copies were queued](bugs/flow/H15-repeated-copies.md)
- [H16: batches from the history filled the heap](bugs/flow/H16-fetched-batches.md)
- [H16: polling `whenTerminated()` filled the heap](bugs/flow/H16-polled-futures.md)
- [Retained blocks filled the heap](bugs/flow/H16-retained-block-overhead.md)
- [Tiny sends filled the daemon's heap](bugs/flow/H16-tiny-sends.md)
- [H32: a module that forwards a block to its own member hung the protocol threads](bugs/flow/H32-self-addressed-forward.md)
- [H39: throughput collapses under steal time](bugs/flow/H39-collapse-under-steal.md)
- [Slow callbacks that sent built an unbounded backlog](bugs/flow/H61-slow-callbacks-that-send.md)
- [H83: deliveries stop on a dense machine once most members read the history](bugs/flow/H83-history-readers-stall-a-dense-machine.md)
- [H84: a new leader granted the whole window to every sender](bugs/flow/H84-overload-seed-120.md)
- [The goodput collapsed after an outage](bugs/flow/H90-collapse-after-an-outage.md)
- [With a history of the default size, no lagging reader caught up](bugs/flow/H91-long-history-starves-readers.md)
- [Overloads that miss speed targets](bugs/flow/O10-overload-misses.md)
- [Several slow members of one host never caught up](bugs/flow/O10-slow-members-of-one-host.md)
- [A slow member was evicted by another host's limit](bugs/flow/O2-foreign-limit.md)
- [A leave got a lagging node evicted](bugs/flow/O23-repair-behind-backlog.md)
- [A takeover restored the roles of a lagging node](bugs/flow/O24-lag-after-takeover.md)
- [O27: a trial took one burst for a flood](bugs/flow/O27-burst-counts-as-flood.md)
- [O28: a slow host aborted the trial of a correct module](bugs/flow/O28-leaf-counts-as-flood.md)
- [O29: a delay of one second ended the joiners of a restart](bugs/flow/O29-short-first-lease.md)
- [A leaf's runs overloaded one writer](bugs/flow/O30-leaf-overloads-one-writer.md)
- [A host with a slow link stayed a writer, and held the group at its rate](bugs/flow/O31-slow-link-stays-a-writer.md)
- [The repair budget delayed a lagging node that the majority needed](bugs/flow/O32-repair-budget-of-a-sole-holder.md)
- [A host behind one delayed link kept the only leaf](bugs/flow/O33-sole-accuser-keeps-the-leaf.md)
- [A starved or distant leader kept leading](bugs/flow/O41-slow-leader.md)
- [Quiet senders waited behind large messages](bugs/flow/O42-large-messages.md)
- [Hosts do not catch up after a capped link](bugs/flow/O48-no-catch-up-on-narrow-links.md)
- [A joiner that lagged by 5 s never entered the view](bugs/flow/O5-lagging-joiner.md)
- [A rise of the round trip throttled an almost idle group](bugs/flow/O52-round-trip-lowers-the-floor.md)
- [A deposed delegate refused sends with a false `NO_MAJORITY`](bugs/flow/W35-deposed-delegate-refuses-sends.md)
- [Repetitions and fenced messages used up a sender's credit for good](bugs/flow/credit-of-dropped-runs.md)
- [An overload's queues delayed the demotion of a slow host](bugs/flow/overload-delays-a-demotion.md)
- [The first probe of the target delay measured the senders' ramp-up](bugs/flow/ramp-up-distorts-the-first-probe.md)
- [The sends of a lagging node reached the others seconds late](bugs/flow/sends-of-a-lagging-node.md)
- [A crashed leader's last checkpoint ended the suspension of slow modules](bugs/flow/stale-checkpoint-ends-suspension.md)

## Bugs: membership

- [L32: frames of another group or generation took effect](bugs/membership/L32-second-group.md)

## Bugs: operations

- [W28: `config set` and `undrain` said "done" without being ordered](bugs/operations/W28-setting-done-without-ordering.md)
- [W29: dead archives were "synced" and "safe to stop", and the page said "healthy" beside a failed one](bugs/operations/W29-claims-without-a-majority.md)
- [W38: what the page and `report.html` said wrongly](bugs/operations/W38-the-page-and-the-report.md)
- [`names retire` reported "not confirmed" for a request without effect](bugs/operations/names-retire-unknown-without-effect.md)

## Bugs: restart

- [H110: joiners of a restart were evicted for slots that make no callback](bugs/restart/H110-gap-before-the-first-view.md)
- [H120: a restart waits for space that entries before the newest snapshot use](bugs/restart/H120-older-snapshot-leaves-no-space.md)
- [H21: a seed's second address blocked the restart](bugs/restart/H21-dual-stack-seed.md)
- [H28: a backup from before a rename blocked the restart](bugs/restart/H28-backup-before-rename.md)
- [H30: a disk that hung at the start blocked the restart](bugs/restart/H30-hung-disk-at-start.md)
- [An abandoned history of a higher generation looked like a later restart](bugs/restart/H34-abandoned-higher-generation.md)
- [A moved member could not resume a group of three with an unwritable disk](bugs/restart/H35-moved-member-beside-unwritable-disk.md)
- [H43: a termination during `restore` became `FAILED`](bugs/restart/H43-termination-during-restore.md)
- [H45: backups from hard links counted as damaged](bugs/restart/H45-linked-backup.md)
- [H46: a hung application on the last leaver blocked the restart](bugs/restart/H46-hung-last-leaver.md)
- [H5: faulty archives blocked a restart that the other disks could carry](bugs/restart/H5-faulty-archives-block-restart.md)
- [H5: one faulty member blocked the restart of all](bugs/restart/H5-one-member-blocks-restart.md)
- [H5: refusals at different times ended a waiting member](bugs/restart/H5-stale-seed-refusals.md)
- [H52: a restart waited for good, although every directory answered](bugs/restart/H52-stored-state-blocks-restart.md)
- [H57: a disk that hung after its member had read it blocked the restart](bugs/restart/H57-disk-hangs-after-its-read.md)
- [H59: a force was ignored while too few disks could store the restart](bugs/restart/H59-force-behind-stuck-proposal.md)
- [H6: restarts that never ended in plain use](bugs/restart/H6-restart-never-ends.md)
- [Slow and leftover snapshots kept a restart from ending](bugs/restart/H6-snapshots-block-restart.md)
- [H67: a failed deletion of a forced generation ended the member](bugs/restart/H67-failed-deletion-of-a-forced-generation.md)
- [H71: a backup by `cp -al` could lack a new segment](bugs/restart/H71-backup-lacks-a-new-segment.md)
- [H72: a restart never completed if only a slow disk had the last entries](bugs/restart/H72-slow-source-of-the-last-entries.md)
- [H77: one slow disk delays a restart that the others could complete](bugs/restart/H77-slow-disk-delays-a-restart.md)
- [H8: a restored member reported index 0](bugs/restart/H8-restored-member-reports-no-position.md)
- [H85: a restart's first view listed one directory as two voters](bugs/restart/H85-founder-listed-twice.md)
- [H86: polls saturated the founder, and a large group did not restart](bugs/restart/H86-polls-saturate-the-founder.md)
- [H87: all joiners downloaded the snapshot from one donor at once](bugs/restart/H87-one-donor-serves-all-joiners.md)
- [H94: a restart on full disks waited beside history that it could delete](bugs/restart/H94-full-disks-with-history.md)
- [L1: one directory counted for two members](bugs/restart/L1-one-directory-one-member.md)
- [L13: the last member to leave had the only copy](bugs/restart/L13-last-member.md)
- [L14: old copies of a whole host formed a second group](bugs/restart/L14-old-copy-of-a-host.md)
- [L14: a founder's old copy restarted alone, beside the running group](bugs/restart/L14-old-copy-restarts-alone.md)
- [Replacing one of two members left one copy](bugs/restart/L16-view-of-two-with-one-archive.md)
- [L19: a restart undid a swap that a view of one had completed](bugs/restart/L19-swap-in-view-of-one.md)
- [`resolve` answered from a generation that a crash then discarded](bugs/restart/L2-resolve-in-provisional-generation.md)
- [L21: a truncation reverted a forced restart that had accepted messages](bugs/restart/L21-truncation-reverts-forced-restart.md)
- [L22: a backup of the last leaver restarted with a stale member](bugs/restart/L22-cold-backup-of-last-leaver.md)
- [L26: a repeated founder formed a second group](bugs/restart/L26-repeated-founder.md)
- [L27: a lone founder accepted messages on one disk](bugs/restart/L27-founder-accepts-on-one-disk.md)
- [L29: a hung disk counted as an answer](bugs/restart/L29-hung-disk-answers.md)
- [L33: an emptied founder and its emptied seeds founded a second group](bugs/restart/L33-emptied-seeds-found-second-group.md)
- [L41: a leftover member took the durable point of another history](bugs/restart/L41-removal-notice-of-another-history.md)
- [L6: a restart mixed two histories of release 0.1.0 or 0.2.0](bugs/restart/L6-histories-without-founders.md)
- [Histories had no identity](bugs/restart/L6-history-identity.md)
- [A lagging member skipped a message after its source archive was rebuilt](bugs/restart/L7-reused-archive-name.md)
- [O14: a founder that stopped before its first view could not found again](bugs/restart/O14-founder-cannot-found-again.md)
- [O34: the checker took a reverted forced generation for an ancestor](bugs/restart/O34-checker-and-reverted-generations.md)
- [O53: the manual promised restarts that need a force, and contradicted itself](bugs/restart/O53-manual-promises-restarts.md)
- [R2: a member stayed in an old view once](bugs/restart/R2-member-stays-in-an-old-view.md)
- [W14: a restart said that no intact view record had answered, although two had](bugs/restart/W14-restart-denies-intact-records.md)
- [W36: `getStatus()` had view 0 and no modules during a checkpoint's replay](bugs/restart/W36-status-in-a-checkpoint-replay.md)
- [W42: a forced restart restored an earlier generation beyond its end](bugs/restart/W42-force-restores-beyond-the-end.md)
- [A subscriber reported trimmed history at a restart, although nothing was trimmed](bugs/restart/subscriber-at-an-empty-slot.md)

## Bugs: restart jars

- [H37: an accepted jar blocked the restart](bugs/restart-jars/H37-accepted-jar-blocks-restart.md)
- [H44: a dropped jar on a former archive member blocked the restart](bugs/restart-jars/H44-dropped-jar-blocks-restart.md)
- [H53: a module that loaded nowhere blocked every restart](bugs/restart-jars/H53-unloadable-module-blocks-restart.md)
- [H54: a group of one rejected the signatures that its second member needed](bugs/restart-jars/H54-sole-voter-rejects-signing.md)
- [H55: a member that was forced to run alone under 0.1.0 waits after the upgrade](bugs/restart-jars/H55-forced-member-waits-after-upgrade.md)
- [H58: an unloadable module blocked the restart of one host, and a missing jar a forced restart](bugs/restart-jars/H58-unloadable-module-blocks-sole-node.md)
- [H64: one lost disk during a restart blocked it until a force](bugs/restart-jars/H64-restart-copies-a-commit-before-its-jar.md)
- [H65: a restart never got a jar whose read took over 5 s](bugs/restart-jars/H65-slow-jar-is-never-served.md)
- [H66: a slow disk with a large jar counted as hung](bugs/restart-jars/H66-slow-jar-counts-as-hung.md)
- [H68: after a crash, a jar that was copied early took the space of the entries](bugs/restart-jars/H68-early-jar-after-a-crash.md)
- [A survivor's load failed before the forced member's](bugs/restart-jars/H69-survivor-fails-before-forced-member.md)
- [H75: a survivor of a forced restart fails on the fallback module](bugs/restart-jars/H75-survivor-fails-on-the-fallback.md)
- [L23: the candidate's local failure undid a completed swap](bugs/restart-jars/L23-candidate-rolls-module-back.md)
- [L24: a crash during a restart rolled a completed swap back](bugs/restart-jars/L24-restart-gives-up-a-jar.md)
- [L8: a restart replayed a commit whose jar no archive had](bugs/restart-jars/L8-commit-without-its-jar.md)
- [L8: an interrupted restart never reported a swap's outcome](bugs/restart-jars/L8-swap-outcome-in-restart.md)
- [L8: a swap completed while no archive had its jar](bugs/restart-jars/L8-swap-without-its-jar.md)
- [`history` showed a swap that a restart then undid](bugs/restart-jars/L8-undurable-swap-in-history.md)
- [O21: a forced restart lost a jar that it had downloaded](bugs/restart-jars/O21-forced-restart-loses-jar.md)
- [O37: a restart rolled back a multicast module that was still loading](bugs/restart-jars/O37-loading-module-is-rolled-back.md)

## Bugs: shared memory

- [One holder of shared memory stopped its host](bugs/shared-memory/H4-pinned-shared-memory.md)
- [A stopped follower fills the shared memory, and is never evicted](bugs/shared-memory/H40-stopped-follower-fills-memory.md)
- [A burst of large messages deadlocks a group with a full directory](bugs/shared-memory/H41-burst-with-full-directory.md)
- [A takeover before the unloading stops a full node](bugs/shared-memory/H73-takeover-before-the-unloading.md)
- [A slot that is not durable pins a full node's backlog](bugs/shared-memory/H76-undurable-slot-pins-the-backlog.md)
- [Undurable slots fill a full node's log](bugs/shared-memory/H78-undurable-slots-fill-a-full-node.md)
- [Full logs stalled the group, and failed delegates](bugs/shared-memory/H81-full-log.md)
- [A returning archive cannot get the slots that hung disks left undurable](bugs/shared-memory/H82-undurable-snapshot.md)
- [H88: slow joins gave a host two nodes, and running joiners were evicted as exited](bugs/shared-memory/H88-two-nodes-on-one-host.md)
- [A majority stops for good, because members pin the space of the next slot](bugs/shared-memory/H89-full-log-blocks-the-vote.md)
- [A node discarded its log for a paused voter](bugs/shared-memory/L10-paused-voter.md)
- [L31: a successor promised less than its node had voted for](bugs/shared-memory/L31-successor-forgets-votes.md)
- [A slow host with a full directory throttled the group](bugs/shared-memory/O25-slow-full-host.md)

## Bugs: socket

- [Socket clients were evicted for slow snapshots and restores](bugs/socket/H11-socket-snapshot-allowances.md)
- [Hung joiners became the majority](bugs/socket/H47-hung-joiners.md)
- [H96: valid socket clients were disconnected or blocked](bugs/socket/H96-valid-clients-disconnected-or-blocked.md)
- [H97: the C client ended on a non-blocking descriptor](bugs/socket/H97-c-client-on-a-non-blocking-descriptor.md)
- [L17: an interrupted read of the Python client](bugs/socket/L17-python-interrupted-receive.md)
- [L37: the example gateway dropped orders after a power loss](bugs/socket/L37-gateway-sends-unsynced-orders.md)
- [L40: after a shutdown, a half-close or SIGTERM dropped a lagging client's backlog](bugs/socket/L40-daemon-drops-backlog.md)
- [L5: an interrupted write of the Python client](bugs/socket/L5-python-interrupted-send.md)
- [The local socket answered BUSY after a disconnect during a snapshot](bugs/socket/O10-busy-after-disconnect.md)
- [The daemon cut off a leaving client](bugs/socket/O13-leaving-client-cut-off.md)
- [A signal handler that called the Python client ended its connection](bugs/socket/O17-python-signal-handler.md)
- [O20: a signal handler's write failed during a blocked write](bugs/socket/O20-python-handler-during-write.md)
- [A slow socket client was evicted as stalled](bugs/socket/O26-slow-socket-client.md)
- [The local socket refused sends against its documented rule](bugs/socket/O7-socket-backpressure.md)
- [W18: a signal handler's send was reported as refused, and delivered](bugs/socket/W18-python-handler-send-reported-refused.md)
- [W24: a name's result described another request](bugs/socket/W24-results-of-another-ownership.md)

## Bugs: subscribers

- [H121: a former archive's hung disk blocks `oldest`](bugs/subscribers/H121-hung-disk-blocks-oldest.md)
- [H98: a subscriber never starts](bugs/subscribers/H98-subscriber-never-starts.md)
- [O47: lagging subscribers repeat each other's disk reads](bugs/subscribers/O47-lagging-subscribers-repeat-reads.md)
- [O56: a distant reader gets one batch in each round trip](bugs/subscribers/O56-one-batch-per-round-trip.md)
- [W25: retained history is reported as trimmed, and `oldest` skips it](bugs/subscribers/W25-retained-history-reported-as-trimmed.md)
- [W27: `live()` starts in the past](bugs/subscribers/W27-live-starts-in-the-past.md)

## Bugs: swap

- [H1: a module's mistake stopped the group](bugs/swap/H1-module-mistakes.md)
- [H107: an automatic rollback started a jar that only a removed authority had signed](bugs/swap/H107-automatic-rollback-to-revoked-jar.md)
- [H12: correct jars within the documented size exhausted the heap](bugs/swap/H12-large-jars.md)
- [H13: waiting for a swap in the first view](bugs/swap/H13-swap-in-first-view.md)
- [H2: a module that echoes its messages stopped the group](bugs/swap/H2-echoing-module.md)
- [H26: a null in a swap request terminated the member](bugs/swap/H26-null-in-a-swap-request.md)
- [H38: `swap(null)` terminated the member](bugs/swap/H38-null-swap-request.md)
- [H92: an automatic rollback to a deleted jar stopped the group](bugs/swap/H92-rollback-to-deleted-jar.md)
- [H95: each takeover restarted a swap's shadow and its deadline](bugs/swap/H95-takeover-restarts-shadow.md)
- [L35: a shadow's sample replaced an accepted named order](bugs/swap/L35-sample-enters-live-log.md)
- [O10: stuck module code kept its thread](bugs/swap/O10-stuck-module-threads.md)
- [O36: a swap to `direct` completed with 36 members](bugs/swap/O36-direct-above-32-members.md)
- [O38: a local failure of `grid` rolls it back in a small group](bugs/swap/O38-grid-fails-on-one-small-host.md)
- [O4: a correct module was rolled back, and faulty ones stayed](bugs/swap/O4-wrong-rollbacks.md)
- [O55: a delegate's wrong clock aborted every signed swap](bugs/swap/O55-delegate-clock-aborts-swaps.md)
- [O8: valid jars and certificates were refused](bugs/swap/O8-refused-jars-and-certificates.md)
- [O9: `module verify` passed a module that fails late](bugs/swap/O9-late-module-fault.md)
- [Members did not start beside SLF4J 1.7 or Netty 4.1, and Netty's logging could block](bugs/swap/O9-library-versions.md)
- [S5: a rollback activated a jar that only a removed authority had signed](bugs/swap/S5-rollback-to-revoked-jar.md)
- [W1: an order module that orders nothing passed its trial](bugs/swap/W1-trial-without-its-leader.md)
- [W2: a repeated swap request had a wrong outcome](bugs/swap/W2-repeated-requests.md)
- [W3: rollbacks installed the wrong module](bugs/swap/W3-wrong-rollback-target.md)
- [W31: a command through a lagging member undid a completed swap](bugs/swap/W31-stale-status-undoes-swap.md)
- [W32: a call reached another version of a service](bugs/swap/W32-call-reaches-other-version.md)
- [W33: a multicast module that lost runs passed with a good p99](bugs/swap/W33-lost-runs-are-no-samples.md)
- [W34: a rollback left a shadow running, and a repeated swap kept the old declared latency](bugs/swap/W34-shadow-and-declared-latency.md)
- [W41: one wrong clock ended a module's probation](bugs/swap/W41-wrong-clock-ends-probation.md)
- [W8: a full history dropped the newest automatic rollback](bugs/swap/W8-history-drops-newest-rollback.md)
- [`module verify` depended on real time](bugs/swap/verify-on-a-busy-machine.md)

## Bugs: transport

- [H22: members loaded a certificate that TLS cannot use](bugs/transport/H22-unusable-certificate.md)
- [L12: damaged frames without TLS](bugs/transport/L12-damaged-plaintext-frames.md)
- [O10: a failed lookup was cached for 10 s](bugs/transport/O10-cached-lookups.md)
- [A host whose large packets are lost stopped the group, or never got a result](bugs/transport/O10-large-packet-loss.md)
- [O16: a damaged handshake ended a join](bugs/transport/O16-damaged-handshake-is-refused.md)
- [O19: members with a large certificate could not connect](bugs/transport/O19-large-certificate.md)
- [Three assumptions about Linux were wrong](bugs/transport/O45-kernel-assumptions.md)
- [O54: each exit left a native library, and subscribers' packets had another class](bugs/transport/O54-native-library-and-traffic-class.md)
- [S1: swaps used other credentials than TLS](bugs/transport/S1-two-sets-of-credentials.md)
- [S2: a starting member ran jars without an operator's signature](bugs/transport/S2-unsigned-jars-at-start.md)
- [S3: key usage, and connections of a removed authority](bugs/transport/S3-certificate-usage-and-revocation.md)
- [S4: a subscription outlived the member's authority, certificate and key](bugs/transport/S4-subscription-outlives-authority.md)
