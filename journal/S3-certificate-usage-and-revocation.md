# S3: key usage, and connections of a removed authority

**Found by** a model-run test of the Java API, and a model's reading of the documents.

**Symptoms.** An operator certificate without `codeSigning` could swap. A member whose authority had been removed kept its
open connections, and so its place in the group.

**Causes.** Nothing read the extended key usage of a signer. Member certificates were checked only in the handshake.

**Fix.** A new request needs `codeSigning`, if the certificate restricts its usage at all. Installed jars are exempt, because
stored groups must restart. Each connection's chain is verified again whenever the authorities change. If that fails, the member
sends a close notice, and closes a second later. A peer that has renewed its certificate thus reconnects in an orderly way.

**Not changed.** A connection between members outlasts the expiry of a certificate. One certificate usually serves all members,
so closing at its expiry would stop the whole group in one second. `docs/security.md` says so, and an existing test demands it.
The changelog of 0.2.0 claimed more, and was corrected: it had meant resumed sessions.

**Cost.** One more chain verification for each connection, off the protocol thread. The last step of a rotation reopens the
connections that predate its second step.

**Tests.** `OperatorCertificateTest.certificateWithoutCodeSigningCannotSwap` and
`CertificateExpiryTest.memberConnectionEndsWhenItsAuthorityIsRemoved`. `TlsTest` asserted the bug, that a connection survives
the removal. It now asserts that it survives the renewal, and ends with the removal.
