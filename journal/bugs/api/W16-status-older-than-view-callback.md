# W16: on a follower, `getStatus()` was older than the running `onView`

**Found by** a model-run test of the core, on real processes: four times in three runs with joins and leaves, on contended CPUs.

**Cause,** read from the code. The protocol thread applies a new state, publishes the status, and then hands the slots to the application. A follower's node thread hands
slots over too, and only `isHandedOver` kept it out. But the protocol thread takes the queued records in every turn, also without a handover.

**Wrong guess.** [W5's fix](W5-status-and-roles.md) guarded only the handover at a departure, and assumed that the two threads' batches do not overlap.

**Fix.** No slot is handed over while a state is unpublished, and only the protocol thread ends that condition. The admission counts as such a state too.

**Cost.** Those slots wait for the end of the protocol thread's current turn.

**Tests.** The two `nodeThreadDelivers` cases of `StreamConsumerTest` fail if the node thread ends a batch as before.
