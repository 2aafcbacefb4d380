# Histories had no identity

**Found by** a model-run test of storage. A model-labelled reading of the code added two suspicions: segments without
a view record could be pooled, and foreign history could reach a lagging member. Later model-run tests confirmed
the first, and showed that a joiner with an abandoned record of a higher revision was never promoted, and got no error.

**How it showed.** Four of five directories were restored from a backup, and the group ran again. At the next restart,
the fifth directory replaced the new history, or was spliced into it: about 1,000 accepted messages were lost without a
warning. Separately, `archive read` printed another group's messages from a directory that had kept its `.history` files.

**Cause.** Archives were matched by generation number and slot. Every group has a generation 1, and a group that
returns to a backup counts 2, 3, ... again.

**Fix.** A generation is now its number and the random id of the member that started it. The archive's name has both.
The checksums already cover that name, so no record changed, and a listing selects files without opening them. The view
record lists the generations that the group descends from. The restart, catch-up, backfill and `archive read` select by it.

Matching ids alone was not enough. If the abandoned history ended with an orderly shutdown, the unrestored directory may
be its last leaver, with the highest record and a quorum of its own. It would restart the group on the abandoned history.
So a restart that hears two histories waits, and a running group refuses such a joiner. Both may hold accepted messages,
and nothing on disk says which one the operator wants.

**Wrong guess.** The first design also refused the losing side of a forced restart. That side is documented to yield to
the higher generation, and an unused forced generation must do so without an operator. The record therefore also names
the last forced generation, and histories diverge only if they agree on it.

**Cost.** Archive format 4, and about 12 bytes of view record per restart, for 32 restarts. One unrestored directory
now blocks a restart until it is emptied.

History that is more than 32 restarts old was printed without the check, until [W11](../archive/W11-abandoned-end-of-a-generation.md).
Formats 2 and 3 needed [a second fix](L6-histories-without-founders.md).

**Tests.** `LineageTest`, and `ForeignHistoryTest`, whose four tests fail if every founder id is 0.
A fifth of the random runs with redundant archives return to a backup.
If `Inventory` matches only the number, seed 116 of the harsh runs of three members fails. `model/restart.pml` has foreign files, but no foreign records.
