# Members did not start beside SLF4J 1.7 or Netty 4.1, and Netty's logging could block

**Found by** a model's review of embedding. QuickFIX/J 2.3.1 selects SLF4J 1.7, and Spring Boot 3.5 selects Netty 4.1. Both ended in a `NoClassDefFoundError`.

| Part | Cause | Outcome |
| --- | --- | --- |
| SLF4J 1.7 | Baton's logger extended a class of version 2, and two calls used its fluent API | Fixed. `PortableLogger` needs only 1.7, at the cost of 25 trivial methods. |
| Netty 4.1 | The transport runs Netty's I/O on the protocol thread, through an interface that is new in 4.2 | Fixed by `baton-embedded`, which has a relocated copy of Netty with its native libraries. With `baton-runtime`, the error names that remedy. |
| Netty's logging | Netty calls the backend directly, on the protocol thread | Fixed for `baton member`, which owns its JVM. The factory is JVM-wide, so in an application it needs the private copy too. |
| The module path, and older Prometheus clients | Automatic modules declare no dependencies; the second was not analysed | `baton-embedded` has a module descriptor, and private copies of that client and of Jackson. |

**Why a second artifact.** Shading `baton-runtime` itself would break the modules that share its Netty types, and the applications that follow the released guide
with `baton-monitor`. It also lets users patch Netty without a release of Baton.

**Tests.** `LibraryVersionsTest` runs a member with SLF4J 1.7. `EmbeddingTest` runs two with TLS, a swap and the monitor, beside Netty 4.1 and on the module path.
It replaces two expected failures, and also demands the native libraries.
