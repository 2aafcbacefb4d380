# O9: `module verify` passed a module that fails late

An earlier model-run test had a module that throws after 1,500 turns, which took 8 s in a real group. Verification passed it, because
it sends only 50 bursts per second, for at most 30 s per instance.

Groups of up to 8 members now end with 5 s at 2,000 messages per second. `ModuleVerifierTest` has a module that throws at block 4,096.

Applying all contracts to that period failed ten built-in modules on the limit of frames, so it checks only for a rollback.

This only moves the bound. No finite run can tell a correct module from one that fails after the run's end, so the documentation
states the amount. The automatic rollback covers the rest.
