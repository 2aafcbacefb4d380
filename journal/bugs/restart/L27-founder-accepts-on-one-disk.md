# L27: a lone founder accepted messages on one disk

**Found by** a model-run test on real processes, which lost 2 to 37 accepted messages with that disk, also with seeds.

**Cause.** `needsSecondCopy` began to hold only once the group had had two archives, and a force cleared it.

**Fix.** It holds whenever `archiveMembers` is not 1: [the options](../../decisions/founding-authorization.md#a-founder-that-is-alone). Older records derive it from their snapshot.

**Side effects.** A learner beside a lone founder gets no messages, so two scripts that made it hang or lag by traffic now block its snapshot instead.
The script in which `grid` fails on the forced one of three hosts then ended in a rollback, 10 s after the view of three. We guessed that its earlier pass was a matter of its length, but the
old code kept `grid` for 120 s too. It passes again since [a restart needs no jar](../../decisions/restart-without-jars.md).

**Tests.** `FoundingTest.founderAcceptsNothingUntilASecondMemberJoins`. Every simulated run that ends with one member now demands refusals, and then progress with a second one.
