# L6: a restart mixed two histories of release 0.1.0 or 0.2.0

**Found by** a model-labelled reading of [the first fix](L6-history-identity.md), which needs a founder id that those releases did not store.

**How it showed.** Under 0.2.0, four of five directories returned to a backup and ran up to index 1,611. The restart that upgraded all five
appended the fifth one's abandoned entries, and its candidate failed with "the next message has index 2784, not 1612".

**Cause.** Such files were still matched by generation number.

**Wrong guess.** The first fix said that they have no ids to compare. They do: a member id is random, and occurs in one run of one generation.
Every view record lists its voters and 256 departures, and every snapshot and slot names members.

**Fix.** A directory reports up to 16 ids for its last view, and for each archive without a founder (`MemberSample`).

- An archive is pooled only if the highest record lists one of its ids. The record alone would not do, because the old releases
  admitted a member with abandoned files, and replaced only its record. `archive read` checks the first senders in the same way.
- A record whose voters the highest one does not list has diverged. If the list of departures is full, it may also be a very old copy.
  Then the restart waits unless such directories are a minority. Ignoring them all would let the unrestored last leaver of 400 members win.

Comparing content was not built. Two archives need not overlap, and the one with the newest snapshot would then still win.

**The same mistake elsewhere.**

| Case | Fix |
| --- | --- |
| A record of 0.1.0 does not name its view's generation. Without a snapshot of that generation, an unforced restart took an earlier one | The archives that name the view's members give the generation |
| A forced restart continued the highest record, although it heard two histories | It is refused |
| Without the recorded generation, a forced restart preferred any earlier one to an interrupted later one | It takes the newer snapshot |
| The last leaver of an old release restarted alone, and accepted sends with one copy | Its record gets `needsSecondCopy` if the last departure is another directory's |

A lagging member cannot get foreign history: it asks for the running generation, which always has a founder.

**Cost.** The first restart after an upgrade reads the entries after each snapshot twice. A lone founder of an old release whose last
joiner failed needs a second member, or a force, once.

## After 256 departures

Once the record's list of departures was full, a running group admitted an abandoned directory as an old copy, and `archive read` printed its files.

| The departures came | Fix |
| --- | --- |
| After the upgrade, or fewer than 2,048 before it | The restart that upgrades copies all member ids from the archived state into the lineage, where they do not expire. The directory is refused as before |
| 2,048 or more before it | The directory joins, but its record notes that the group's record did not prove to descend from it. `archive read` then prints only archives whose senders the group knows |

The second directory cannot be refused. An honest copy from before those departures names only members that the old release has forgotten, just as
the abandoned one does, and it must join. Its own old history is hidden too, and can be read from a copy without the file `view`.

Hiding every archive with unknown senders was rejected: each restart of 400 members is 400 departures, so an upgrade would hide the true history of large groups.
The first version took the ids from the view record, and overlooked that the archived state has eight times as many.

**What an old release has mixed itself.** If release 0.2.0 admitted the abandoned directory, it replaced the record. If 2,048 members also departed under that release,
the directory has a current record and an old archive of unknown senders, exactly like every other archive member's. No reader can separate them.
A restart does not restore such an archive. `abandonedFilesThatTheOldReleaseAdmittedAreNotRead` is expected to fail.

**Cost.** About 10 bytes of view record for each member of the old release, for 32 restarts.

## Tests

`LegacyHistoryTest`, `ExpiredDepartureTest`, `MemberRecordTest`, `StatusTableTest`, and `ForeignHistoryTest.restartWaitsUntilTheAbandonedHistoryIsRemoved`.

## Later

The reader no longer guesses: such files are [unconfirmed](../../decisions/durable-marks.md), and the expected failure is gone.
