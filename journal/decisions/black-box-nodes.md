# Checking nodes and restarts from outside

## Problem

The black-box test gave each client its own host, so it never ran a follower or a takeover. It also never
truncated or corrupted a file, although a restart must now survive any one bad directory.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which client is the delegate? | Clients record the counter `is_delegate` every 50 ms. For successive kills the driver waits a random time of up to 500 ms, and then picks any client of the host, so a kill can hit a takeover in progress | `Roles` names only three delegates. Reading the node's file would not be black-box |
| How long did a removal take on separate machines? | From a survivor's send of the last message that the victim delivered, to that survivor's view. It is an upper bound on one clock | The victim's last message at the survivor: it can be delivered long after the crash, while archives are replaced |
| Did a restart keep the modules? | Each generation's recorded statuses must include the modules of the sequence | The modules at the end of the run: later swaps hide the loss |
| The default run | Unchanged, with one client per host | More faults make it longer |

## Results

These are single runs on a shared machine, which often had several runnable threads per core. No run lost,
doubled or reordered a message. With 1 GiB of state and 3 archive members of 7, two paused ones were
removed within 3,379 ms, and SIGKILL of all 4 s later lost nothing. Of 27 schedules, with 553 faults and about
5 million accepted messages, 22 passed, three were aborted (see below), and two failed other checks:

| Observation | Cause |
| --- | --- |
| After its delegate was killed in a burst, a healthy node was evicted. Takeovers took 1,070 and 2,351 ms | Inferred from the logs and the code: a takeover is one protocol turn, and after 1 s `StallDetector` stops the heartbeat, so one cold successor deposed another. Followers did not warm up yet |
| `direct` was rolled back while one link among three hosts was cut | Most nodes received only by repair. The guarantees permit this |
| With `retentionBytes` of 16 MiB, a member that kept consuming was evicted at a lag of 4.9 s | By reading: `SlotBacklog` drops nothing while a callback reads a slot, and a burst makes a long slot |

## A wrong guess

Three runs ended because paused clients had vanished, and we blamed another user of the machine. A stopped process
got SIGHUP when the shell that had started the run in the background exited; a stopped `sleep` reproduced it.
The driver now reports a client's exit code.
