# L26: a repeated founder formed a second group

**Found by** a model-run test of the order book example, on real processes.

**Symptom.** The founder had no seeds, lost its directory, and was started with the same command. Both groups accepted orders, and index 1 named two of them.

**Cause.** `found` with an empty directory and no seed founded at once. The guarantees listed that as an exclusion, and three samples did it.

**Fix.** [An authorization that one start consumes](../../decisions/founding-authorization.md).

**Tests.** `FoundingTest.founderThatLostItsHistoryIsRefusedWithoutAnotherSeed` and `seedWithoutADiskCannotAuthorizeAFounding`, `FoundingAuthorizationTest`, and
`MemberCommandTest.foundsOnlyAfterTheAuthorizationAndRefusesSendsWhileAlone`.
