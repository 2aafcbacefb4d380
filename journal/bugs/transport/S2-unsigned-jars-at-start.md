# S2: a starting member ran jars without an operator's signature

A model-run review found it by reading; journal/decisions/swap-history.md had recorded it as the price of an earlier fix. A joining or restarting member
skipped the signatures of the jars in its first state. A member key or a writable data directory could therefore run code on it.

## Fix

Every member verifies every jar again. The exception existed because a joiner that trusts only a new authority cannot verify old signatures:

| Option | Outcome |
| --- | --- |
| Remember former authorities in the state or in the data directory | Not built. Those are what the attacker controls |
| A local file of retired authorities | Not built. A stolen authority could never be revoked |
| Sign the retained jars again during the rotation | Built |

A dry run is already a signed request that names a jar, so no signed format changed. When the voters have verified a request, it becomes
the signature of each retained jar that it names, even if its trial then fails. `baton sign-jars` submits those dry runs.

## Test and cost

`JarSwapTest` used to assert that a joiner accepts such a jar. It now asserts that the joiner refuses it without running any of
its code, and accepts it after the dry run.

A rotation has one more step. Without it, joins fail with a message that names the command, and a restart from disk rolls the module back.
