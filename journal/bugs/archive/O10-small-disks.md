# Small disks stopped the group or its restart

**Found by** a model-labelled reading of earlier changes to the tests.

Two cases were listed: a slot that exceeds the disk, and a majority of archives without room for the end of the history.
A message that a majority cannot store must not be delivered, so both must wait. What could be fixed is space that Baton
itself wasted, and a wait that named no cause:

- A crash during a snapshot left its temporary file, which was deleted only when the next archive began. If it had filled
  the disk, no promise could be written, and the restart never got that far. A starting member now deletes such files.
  `StorageFaultTest.restartFreesTheSpaceOfAnInterruptedSnapshot` fails without that.
- [Interrupted restarts](../restart/H6-snapshots-block-restart.md) no longer pile up snapshots.
- A member without room for the next slot [fails, is replaced and logs the bytes it needs](H3-full-archive-not-failed.md).

Other members now [copy the history](../restart/H5-faulty-archives-block-restart.md) if the archives have no room for it.
A directory below the documented minimum size still stops the group if no other member has room.
