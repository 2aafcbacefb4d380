# A full archive was not marked as failed

**Found by** a model-run test of the operator's tools.

**How it showed.** A member with a full disk stayed a stalled archive member for over 60 s, beside an idle member with an
empty disk. `archive_failures` stayed 0, so no alert fired.

**Cause.** A member counted as out of space after 5 s without room, but each running snapshot restarted that time, and a
failing snapshot is repeated every 3 s. Whether the check saw it running depended on CPU load. Running out of space was
also neither counted nor logged.

**Fix.** A snapshot restarts the time only if the previous one did not fail. A member that is out of space reports the
state `failed`, counts one archive failure, and logs the free bytes that it needs.

**Test.** `StorageFaultTest.fullArchiveIsCountedAsFailedAndReplaced`. Without the fix it fails on the counter only: the
simulated disk fails a snapshot too quickly to hide the shortage.
