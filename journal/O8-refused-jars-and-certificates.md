# O8: valid jars and certificates were refused

A model-run review listed these from earlier reports. They had no script.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A jar that bundles `netty-common` was refused | Every class had to initialize, also those for optional dependencies | Only the classes in a factory's package must | `JarModuleLoaderTest` |
| `ServiceLoader.load` found no provider of the jar | Handlers ran with the member's context class loader | Each instance has its own, for the duration of its handlers | `JarSwapTest` |
| A leader whose clock was 2 hours slow admitted no joiner with a new certificate | Certificates were backdated by one hour | Generated certificates are valid from 1970. Only their end protects anything | `CredentialsTest` |

A broken class of the module in another package now fails at its first use, and not at the load. A certificate from another
authority keeps its own start. The clock limits on signed requests are unchanged.
