# `names retire` reported "not confirmed" for a request without effect

**Found by** the model-run [check of 0.4.0](../../decisions/independent-check-of-0.4.0.md), on real processes.

**Symptom.** The command exited with 4 when it was fenced, or refused as `NOT_JOINED`. The manual gives 1 for a request that changed nothing.

**Cause.** The admin server turned every failed future into a `Failure`.

**Fix.** A refused opening, and an opening or retirement that a newer owner has fenced, are a `Refused`. A retirement that is refused after the opening keeps 4, because the owner is fenced by then. So do `TERMINATED` and `UNKNOWN`.

**Test.** `NameRetirementTest`, with failed futures. Its four refusals fail without the mapping. The race was not repeated on real processes.
