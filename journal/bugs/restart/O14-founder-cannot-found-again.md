# O14: a founder that stopped before its first view could not found again

**Found by** a model-run test of the clients, on real processes.

The founder's first socket client disconnected at the first snapshot request. Its next incarnation only waited for
admission, until it and its seed timed out after 30 s.

**Cause.** The seed took any redirect as proof of a group, also one from a founder with nothing on disk. It then told
the same founder that a group exists.

**Fix.** A redirect says whether its group is still being founded. Such an answer still turns away other founders, but
not the next incarnation at that address. If that one has lost its directory, the seed's `founding` record stops it as before.
Not answering at all would have timed out the joiners of a founder whose first snapshot is slow.

**Test.** `FoundingTest.founderThatStoppedAfterAnsweringItsSeedsFoundsAgain`.
