# L8: an interrupted restart never reported a swap's outcome

**Found by** a model-run test of the storage, on real processes.

Three members lost power while a swap was preparing, and again after the restart had recorded its prepared
first view. After the second restart, every application held the swap as `PREPARING` for good.

## Cause

A restart applies the abort to the group's state at once, but withholds the callback until the first view. The
provisional generation's snapshot therefore had the state after the abort and the application before it. The
withheld event was only in memory. The same held for any swap event of a provisional generation, such as an
automatic rollback.

## Fix

The snapshot's header has the withheld events (`WithheldSwaps`, an appended field). The replay adds those of later
provisional slots, drops all once it has repeated the `onRestart` that announced them, and passes the rest to the next first view.

Aborting with the first view instead would have let a provisional generation complete the swap, and does not
cover the other events. Keeping them in the replicated state fails for a snapshot between the view's commit and the slot that announces it.

A snapshot that ad1cc13 wrote in such a restart lacks the event, and nothing can recover it.

On starved CPUs, the script of this find once gave no verdict. It waited for three snapshots before it watched for the first view, which needs only two,
and so it missed that view. Every application had received the abort.

## Test

`RestartEventTest.interruptedRestartStillReportsTheAbortedSwap`.
