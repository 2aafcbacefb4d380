# Founding is a one-time act

## Problem

[L26](../bugs/restart/L26-repeated-founder.md): a founder without seeds lost its disk, its supervisor repeated its command, and two groups accepted orders.
[The seeds' consent](founding.md) cannot help a founder that has none, and the samples had none. An empty directory and a command line are the
same on the first day and after a lost disk, so something else must differ.

## Options

| Option | Result |
| --- | --- |
| A flag or setting, such as `--new-group` | Rejected. It stays in the unit file, so the supervisor repeats it |
| Always demand another seed | Rejected. Port 0 and groups of one become impossible, and memory-only seeds forget: the model gives two groups (`BUG_SEEDS_AUTHORIZE_MEMORY_ONLY`) |
| A request to the running, waiting member, as in `cockroach init` | Needs no file for a memory-only group, but needs an operator's credential, an admin message and a waiting state. Not built |
| A step that writes the first view, as TigerBeetle's `format` does | The first snapshot needs the application, which the command does not have. A copy of that directory would be a founder for ever |
| A file that the step writes and the next start deletes | Chosen. One mechanism serves both kinds of group: a memory-only founder names a directory for it |

The file is consumed before anything else happens, not when the first view is on disk. With the later point, a founder that waits for its seeds
could be backed up with its authorization. The price is a second authorization after a crash in the first milliseconds, or while a memory-only founder waits for its seeds.
Invalid settings and a used port consume nothing. `BUG_KEEP_AUTHORIZATION` and `BUG_FOUND_WITHOUT_AUTHORIZATION` in `model/founding.pml` both give two groups.

An unauthorized founder still asks its seeds, because the repeated command of a crashed founder must rejoin. It is refused after the promises and before any record,
so it blocks no later founder. That is also the first moment at which it knows whether a seed is another member, or only another name for itself.

The step refuses a directory with a history. So a program that calls it at every start fails at its first ordinary restart, long before it loses a disk.
Nothing can stop the same mistake in a memory-only group, and a copy of the file is a second authorization. An expiry would narrow that, but would make the wall clock decide a safety rule.

## Seeds cannot replace the step

Release 0.4.0 let a founder with a data directory skip the step if another member's directory had no history. The model allowed one emptied directory, and two
break that rule ([L33](../bugs/restart/L33-emptied-seeds-found-second-group.md)): `BUG_SEEDS_AUTHORIZE` fails after 1,032 states with `FAULTS=2`. Without the exception, three emptied directories of three hold (14,724 states).

| Option for a founder without an authorization, whose seeds are in no group | Result |
| --- | --- |
| Found if a majority of the seeds confirms | Rejected. The founder does not know the group's size, and its seeds can be any minority |
| Found unless the application offers a checkpoint | Rejected. Most applications have none, and it is lost with the disk |
| Continue if its own directory has recorded it as the founder | Rejected. A backup of that directory would be an authorization for ever |
| Exit with 1 | Kept for a memory-only founder, and for one without another seed. After a return to a backup, a restart may need the answer of an emptied directory, so it is wrong for the others |
| Name the step, and continue as a joiner | Chosen for those others |

The seeds' ballots and records stay. They stop a second authorized founder, which the model checks with `REPEATED_AUTHORIZATION`.

## A founder that is alone

[L27](../bugs/restart/L27-founder-accepts-on-one-disk.md): it accepted messages on its only disk.

| Option | Result |
| --- | --- |
| No first view until a second member is there | A send after `whenJoined` always works, and no view of one is stored. But `found`, `whenJoined().get()` and then `join` deadlocks, and so does every script that reads the founder's port from its first line. A founder that is stopped meanwhile needs a new authorization |
| Hold the sends until a second member joins | A program of one member hangs without a result, against `no_deadlock`, and `leave` waits for those sends |
| Refuse them | Chosen. It is what a group that had shrunk to one member already did, so `needsSecondCopy` becomes a constant: `archiveMembers` is not 1 |

The refusal stays `NO_MAJORITY`. A new constant would break exhaustive switches and socket clients, whose reaction is the same: send again later. The log, `baton status`,
`/readyz` and `baton send` name the missing second disk.

A force used to allow one copy until a second member joined. That is the same loss one step later, so it is gone. To keep a way to run on one member, a forced restart applies that member's `archiveMembers`.

## The reproduction scripts

The scripts that showed these bugs were written for 0.3.0, and run on this release with these edits. All are model-written. [This patch](founding-authorization.patch) has every edit, and this table lists them.

| Where | Edit |
| --- | --- |
| New `founding_step.py` | `add_founding_step(command, scratch_directory)` runs `baton authorize-founding` before the first start of a `member --found` command, once for each directory, with the command's own launcher and prefix. It skips a founder with a data directory and a seed other than its `--bind`, and a release without the subcommand. A memory-only founder gets `--founding-directory` under the scratch directory |
| Each `field_`, `operator_`, `restart_`, `socket_` and `swap_harness.py` | Imports it, and passes the daemon's command through it. Those with a sending client call `member.discard_refused` for each `Refused` |
| `operator_harness.py` of `operator/` and `storage/` | Talks to a daemon of 0.1.0 with that release's Python client (`load_client`), because the two releases share no socket version |
| Each Java gateway, and the one in `cluster_harness.py` | `Baton.found(` becomes `org.baton.runtime.BatonRuntime.foundTemporaryGroup(`, which founds as 0.3.0 did |
| `run` | Exports `BATON_ALLOW_VOLATILE_DATA_DIRECTORY=true`, because full disks are tmpfs mounts, and `PROMTOOL` |
| `seedless_founder_forms_second_group` (L26) | Runs the example's `--init` first. A repeated founder that exits passes only if it names `authorize-founding`, and the others still accept an order |
| `founder_loses_only_copy` (L27) | If the lone founder accepts nothing for 15 s after its first view, it must have refused sends and logged "two disks". Three members must then accept, with equal ledgers |
| `known_03_old_copy_restarts_alone` (L14) | Waits for the lone founder's view instead of its first acceptance |
| `known_20_emptied_directory_blocks_restart` (L13) | A wait passes if the log names the force, and no restart has happened. The control's view of one is unsealed, so it waits too. There, a force must then recover the highest delivered index, and the history is verified as before |
| `never_delivered_is_delivered_after_restart` (L2) | Reads the archives' ends with `--unconfirmed`, and discards refusals. Both rows of `cases.tsv` use the script's own `--disk-fault`. Its default trigger needs votes that only the leader hears, but [up to five nodes all count them](one-round.md): one archive was longer than the others in 0 of 13 tries |
| `completed_swap_loses_jar` (L8) | Finds the leader in the founder's log. The last joiner's log lacks a change of the leader before its entry. It pauses the leader up to 20 times, not 6, to get one that is no archive, since its successors were archives too in one run |
| `joiner_reports_unsynced_index_as_durable` (W5) | Also starts the fourth member if the restart names it as the only missing archive. It may have been about to replace a failed one |
| `python_send_before_refused_is_handled` (W18) | If the early send raises `UnhandledRefusalError`, it follows the handling of the events. The verdict is unchanged |
| `case_81_large_messages_beside_small` (O42) | Clears the refusals before its baseline, because the founder refuses sends while it is alone |
| `InterruptingGateway` and `slow_snapshot_blocks_restart` (H6), `swap_in_first_view_deadlocks` (H13), `close_on_interrupted_thread` (O7) | Their only member sends or restarts alone, so it sets `archiveMembers(1)`. `ApiGateway` and `EmbeddedMembers` do that with `-DoneArchive=true` |
| `last_leave_never_ends` (H7) | Its two members have the `host` `localhost`, through `-Dhost`. On one routable host, each of its restarts would need a force |
| `socket_slow_snapshot_evicts_donors`, `socket_slow_restore_never_joins` (H11) | Their senders discard refusals, which the lone founder returns |
| `stale_bookmark_skips_messages` (L7) | Finds the rebuilt archive by `*_000000002[m-]*.snapshot`, and stops reading a segment at its preallocated zeros. It logs the directory |
| `stale_load_failure` (W3) | The group is memory-only, and each restarted member has a file system of its own with 4 MiB free. In a shared one, the first member's repeated load took the space that the second needed to start. No verdict unless each restarted member logs `cannot load release1` |
| `full_disk_raises_no_alert` (W6) | Snapshots have 1 MiB of padding, and 512 KiB stay free |
