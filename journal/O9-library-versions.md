# Members did not start beside SLF4J 1.7 or Netty 4.1, and Netty's logging could block

**Found by** a model's review of embedding. QuickFIX/J 2.3.1 selects SLF4J 1.7, and Spring Boot 3.5 selects Netty 4.1. Both ended in a `NoClassDefFoundError`.

| Part | Cause | Outcome |
| --- | --- | --- |
| SLF4J 1.7 | Baton's logger extended a class of version 2, and two calls used its fluent API | Fixed. `PortableLogger` needs only 1.7, at the cost of 25 trivial methods. |
| Netty 4.1 | The transport runs Netty's I/O on the protocol thread, through an interface that is new in 4.2 | Open; the error now names the version and the remedy. A fix needs a relocated copy of Netty with its native libraries, which we did not try. |
| Netty's logging | Netty calls the backend directly, on the protocol thread | Fixed for `baton member`, which owns its JVM. Open for applications, because the factory is JVM-wide, and Netty's classes keep the loggers that they got first. |
| The module path, and older Prometheus clients | Automatic modules declare no dependencies; the second was not analysed | Not tried. The installation guide states the requirements. |

**Tests.** `LibraryVersionsTest` runs a member with the old jars, and has the two open parts of Netty as expected failures.
