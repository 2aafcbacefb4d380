# H5: refusals at different times ended a waiting member

**Found by** a model-labelled reading of `JoinClient`, and then shown in the simulator.

A member that waited for a restart failed once each of its seeds had refused it at some time, for example with an old wire version
during an upgrade. The restart may need that member.

**Cause.** A refusal was never forgotten.

**Fix.** It expires unless the seed repeats it within two cycles through the seeds, plus 2 s. Forgetting it at the next attempt was
rejected: the transport waits 500 ms after a refusal, so two refusing seeds might never be counted together.

**Test.** `SeedRefusalTest`.
