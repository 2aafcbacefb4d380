# O53: the manual promised restarts that need a force, and contradicted itself

**Found by** models that tested 0.4.0 against its manual. No rule of the restart has changed.

**The restarts.** Two of three zones restart by themselves only if no host has more than a sixth of the members: the silent third and the largest answering host must be less than a majority.
A founder that has always been alone has no witness, and needs a force. Both pages now say so.

**The contradictions.** Of 15, the sentences of 13 are corrected to what the code does: the limits of `mesh`, the trial's 3 s, a joiner's `archive-members`, the disks that five archives survive, `restore` after a checkpoint,
the wait of `join`, the keepers of a memory-only history, the checker's sequence numbers, the certificate of `tail --from`, the takeover's delay, the round trip of O3, the level of checkpoints, and the layers that a jar can have.

**Open.** `docs/guarantees.md` calls the known issues violations, and still lists the triggers of H3 and H80 as not guaranteed. It also says that a slow third slows nobody, which two other pages qualify.
The backup's steps are in `docs/archive-format.md` and the return in `docs/restart.md`, but no one page or test covers both.
