# Three small faults in the result thread, `baton send` and `warmUp`

**Found by** a model-run test of the clients: the first in a run, and the others by reading.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an action had blocked the result thread, two threads completed futures at once | The replaced thread continued its batch | It stops once it has lost its role | `StalledSendQueueTest` |
| `baton send` could print a message's number with the wrong incarnation | The name came from an earlier connection | It takes the id from the result | `SendCommandTest` |
| `warmUp` threw with under 96 MiB of direct memory | Its members had the default send buffer | They take the configured one | `WarmUpMemoryTest` |
