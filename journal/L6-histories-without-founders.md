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

**What remains.** With 256 or more departures, a running group admits an old release's abandoned directory as an old copy, and `archive read` prints its files.

**Tests.** `LegacyHistoryTest`, `StatusTableTest`, and `ForeignHistoryTest.restartWaitsUntilTheAbandonedHistoryIsRemoved`.
