# A restart needs no jar (H64, H69, H75, H77)

**Problem.** Twenty bug files concern jars and modules in a restart, and each fix added a rule for one moment: which jar to copy first, which to delete, when the
quorum waits for one, when the first view waits for a load, when a learner may stay. Two assumptions caused all of them. The restart protocol carried the jars, and a joiner took
the absence of a recorded failure for proof that the voters run a module.

## Design

The restart copies and counts only snapshots and entries. `JarLibrary` reads a member's own directory, beside its usual download.

`Installation.awaitsStart` is the missing fact: a generation has inherited the module, and it has not yet run on all nodes at once. The leader clears it with `ConfirmStarts`.
While it is set, no view, joiner or archive waits for the module, no audit or deadline blames it, and only a failure on all nodes rolls it back. A fallback inherits it.

| Deleted | Replaced by |
| --- | --- |
| `RequiredJars`, `InspectionObserver`, the jars of `Inventory`, the quorum's wait for a jar, the new ballot when one is lost | Nothing |
| The copying order, its fallback, and the deletion of early and dropped jars (H44, H64, H68) | The new archive's ordinary write of a jar |
| The candidate's import of all jars before its entry, and its yielding (L23, O21) | Each member's own read |
| The replay's rollback of a module without a jar (H58) | The operator, see below |
| `ForcedMemberLoad`, the promotion after a failed load, the learner that awaits a second fault, the hosts of inherited views (H53, H58, H69) | `awaitsStart` |

| Option | Why not |
| --- | --- |
| Start no swappable module before the first view | It is one more condition, and the first messages would always take the fixed modules' slow path. It is enough that nothing waits for a load |
| Clear the flag once a majority runs the module | Two misconfigured hosts, which are voters by then, would roll it back at that moment |
| Roll back if a majority cannot load it | After a force, two misconfigured survivors outvote a forced member that is merely slow |
| Roll back when no member supplies the jar | Its only holder may be down, and a completed swap would be undone (L24). The old restart waited in that case; this one runs without the module |
| Restart on the built-in modules, and swap again | The history would show swaps that nobody requested, and the rollback target would change |

## Wrong guesses

- We thought that a learner's readiness depended only on its own report. Its node must run the modules too, so a group without a jar admitted nobody.
- The first version let `JarStore` ask for ever. A full temporary directory on all members then still counted as a failed load. `JarLibrary` now repeats a fetch after any failure, and `JarStore` is unchanged.
- A node remembered a failed load for an hour, so two hosts that loaded the module at the second attempt would have rolled it back on the confirmation. The first start now forgets that fault.
- The flag is no change of the swap history, so the archives did not see it cleared. That slot now stores the state.

## The slow holder (H77)

A member reports its disk as slow once its record has taken 2 s, or an export has averaged under 1 MiB/s for that long. It then comes last as a candidate and as a source, and a running download moves on.
The report never returns to false, so the candidate changes at most once for each member. Neither choice affects safety, so `model/restart.pml` is unchanged.
Downloading from two holders at once needs no threshold, but would double each large copy. A disk that slows down only during its own replay is not noticed; it has just read those files.

## Cost

- A jar that is lost from all directories needs an operator's swap or rollback. The group runs meanwhile.
- While one host cannot run an inherited module, that module is rolled back only if it fails everywhere, and a joiner that cannot load it is admitted.
- The restart no longer deletes a dropped jar to make room for the entries.

## Tests

`RestartJarTest`, `ForcedRestartLoadTest`, `RestartModuleFaultTest` and `FaultyMemberRestartTest`. O38 no longer occurs in a restart, and its expected failure now uses a running group.
