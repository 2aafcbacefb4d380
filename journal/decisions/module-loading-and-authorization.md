# Module loading and authorization

## The problem

A new jar arrives every week for years. It can contain a class that the member already has, in another
version. Its loading must not stall the protocol thread, its retirement must leave nothing behind, and only
an operator may cause it to run. A member that joins a year later must still accept it.

Options marked "not built" were rejected by reasoning and have no numbers.

## Loading

| Option | Result |
| --- | --- |
| `URLClassLoader` on a temporary file (not built) | Holds a descriptor until it is closed, so someone must know when the last instance has retired. Loads lazily, on the protocol thread. Its parent-first order would silently run the member's copy of a built-in module. |
| A `ModuleLayer` for each jar (not built) | Every author would need a module descriptor, and the member runs on the class path. |
| A child-first loader over a map of bytes | Chosen. It has nothing to close, so retirement is dropping the factory. |

The loader's parent is the platform loader, and three package prefixes go to the member. A module therefore
cannot come to depend on Netty or on the core by accident.

All classes are initialized at load, on a thread that is abandoned after 15 s. This refuses a jar with a
broken class that its factory never uses, and so also a bundled library with an absent optional superclass. We
prefer that to a `LinkageError` a week after the swap. A missing class that only a method body names is still
found only when the method runs.

Two details are easy to get wrong:

- An exception's stack trace references the classes of its frames, so a refusal that kept a module's
  exception as its cause would pin the loader. Such refusals carry text only.
- `ZipInputStream` reads random bytes as an empty archive, and trusts no size until it has inflated the entry.
  We check for the end record first, and count inflated bytes, those of directory entries included.

### Measurements

One JVM verified and loaded a signed copy of all built-in modules (55 classes, 81 KB, 90 KB signed) 520
times, with a full collection before each sample. Three runs, with 4 processors visible to the JVM, on a
32-core machine that other work had overloaded (load average 250 to 410). The times are upper bounds.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Verify and load the jar, first | 83 ms | 82 ms | 63 ms |
| Verify and load the jar, median | 18 ms | 13 ms | 19 ms |
| Verify the request, first | 78 ms | 79 ms | 62 ms |
| Verify the request, median | 2.6 ms | 1.8 ms | 2.4 ms |

| Run 1, after | Loaded classes | Metaspace | Heap | Threads | Descriptors |
| --- | --- | --- | --- | --- | --- |
| 20 loads | 2,149 | 5,793 KiB | 5,077 KiB | 1 | 48 |
| 270 loads | 2,175 | 6,949 KiB | 5,146 KiB | 1 | 48 |
| 520 loads | 2,175 | 7,156 KiB | 5,168 KiB | 1 | 48 |

The metaspace looked like a leak, so a fourth run went on: 7,148 KiB after 1,000 loads, 7,189 after 2,000 and
7,197 after 4,000. It levels off, as the compiler's profile data would. These runs load modules but do not run
them. At this cost a cache by hash was not worth being one more owner of a loader.

## Authorization

TLS proves who opened the admin connection to one member. The other members see only an ordered command, and an
application can call `Member.swap` with no connection at all. So the request carries its own signature, and each
member verifies it. A signature on the jar alone is not enough: it would let a member's key choose parameters,
built-in modules, rollbacks, or any jar that was ever signed. The authorization is about 810 characters with a
P-256 certificate.

### Where a jar's signature is stored

| Option | Result |
| --- | --- |
| Inside the jar, in the JDK's format (the first version) | A pipeline can sign with `jarsigner`. But ECDSA is randomized, so a dry run and the swap after it showed different hashes for one file, and neither was that of `sha256sum`. Every member inflated the jar twice and parsed PKCS #7. `JarInputStream` also needed two checks of ours, for added and for removed entries. |
| The same, with a hash that omits the signature files (not built) | One hash would name several byte strings. After a change of authority, members would keep the old signature. |
| A detached signature in every module spec (not built) | 810 characters in each of the 128 history entries, and a change of the public API. |
| The signed request, which already covers the hash | Chosen. The group's state keeps the last completed request of each retained jar. It removed about 150 lines. |

### A jar outlives its signer's certificate

| Option | Result |
| --- | --- |
| Require a certificate that is valid now (the first version) | The group runs on, but from the day of expiry no member can join, and nothing warns of it. |
| Trust the signing time in the signature (not built) | The signer chooses it, so it proves nothing without a timestamp authority, which is one more service to run. |
| Let joiners skip verification | The donor's member key could then run code on every joiner. Rejected then, and [adopted later](swap-history.md#jars-after-a-change-of-authority). |
| Verify the chain at the start of its validity, against today's authorities | Chosen. |

To start a swap, a request must be unexpired and its certificate valid now. To load a jar, it need only be
authentic. Removing an authority at first invalidated its jars, which was the one means of revocation, so replacing an
authority included swapping the active jars in again.

## The admin protocol

The server uses only the public `Member` interface, on the connection's own thread, and polls the status every
100 ms for progress. An event subscription would have added a path into the protocol thread for a progress line.
The polls double as heartbeats. When they stop, the client submits the same signed request to another member, and
the id makes that safe. A swap that takes less than one poll shows no progress, which a first end-to-end test
assumed it would; progress is now tested against scripted members.

`cluster down` must never signal a reused process id. A recorded start time is the usual guard, but on Linux
Java derives it from the boot time, which moves when the clock is set. Each member has a random token on its
command line instead.

A forced restart is confirmed with the reported index, not with a `--yes` flag. Another archive can answer
between the report and the confirmation, and a flag in a script would accept any loss. Unlike a swap, the request
is never resubmitted to another member, because it has no id that would make a repetition harmless.
