# O8: valid jars and certificates were refused

A model-run review listed these from earlier reports. They had no script.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A jar that bundles `netty-common` was refused | Every class had to initialize, also those for optional dependencies | Only the classes in a factory's package must | `JarModuleLoaderTest` |
| `ServiceLoader.load` found no provider of the jar | Handlers ran with the member's context class loader | Each instance has its own, for the duration of its handlers | `JarSwapTest` |
| A leader whose clock was 2 hours slow admitted no joiner with a new certificate | Certificates were backdated by one hour | Generated certificates are valid from 1970. Only their end protects anything | `CredentialsTest` |

A broken class of the module in another package now fails at its first use, and not at the load. A certificate from another
authority keeps its own start. The clock limits on signed requests are unchanged.

## A signer whose clock is ahead

A request that left the history raised one threshold to its expiry, and every earlier expiry was rejected as a possible repeat. After 128 requests
from a clock that was ahead, nobody else could swap for up to a day.

The history now keeps the forgotten expiries themselves, as at most 1,024 ranges, and merges the two closest. No number of requests from one clock
thus covers the time between it and another. A new request is rejected only if its expiry equals a forgotten one, or falls in a merged burst. The history
also drops its oldest entry again, instead of that with the earliest expiry. It grows by at most 14 kB.

A threshold for each signer was rejected, because several machines usually share one operator certificate. The tests are in `SwapHistoryTest`.

`sign-jars` also stopped at the first aborted dry run, so one failing module left the later jars unsigned. It now continues
(`AdminCommandsTest.signJarsContinuesAfterAFailedTrial`).
