# S3: key usage, and connections of a removed authority

**Found by** a model-run test of the Java API, and a model's reading of the documents.

**Symptoms.** An operator certificate without `codeSigning` could swap. A member whose authority had been removed kept its
open connections, and so its place in the group.

**Causes.** Nothing read the extended key usage of a signer. Member certificates were checked only in the handshake.

**Fix.** A new request needs `codeSigning`, if the certificate restricts its usage at all. Installed jars are exempt, because
stored groups must restart. Each connection's chain is verified again whenever the authorities change. If that fails, the member
sends a close notice, and closes a second later. A peer that has renewed its certificate thus reconnects in an orderly way.

**Expiry.** The first fix left a connection open after its certificate had expired, and narrowed the changelog instead. Closing at
the expiry alone would have cut every connection of a group that had renewed in time, in the same second, because a session keeps the
certificates of its handshake. So a member with a renewed certificate now replaces its connections first, as it does at the usage limit of a
key, each at a random time in the first half of its remaining validity. What is still open at the expiry is closed.

PKIX and the TLS trust manager ignore the validity of a trust anchor, so an expired authority even admitted new connections. The
handshake and each later verification now check it, and the gauge and the warnings include it. A group that misses a renewal now
stops until it has new files, where it used to run until a connection broke.

That random time at first ignored the authority. A group that replaced an expiring authority in time kept its old connections, and lost
all of them in the second of the expiry. The remaining validity now includes the former authority's
(`authorityReplacedInTimeEndsItsConnectionsBeforeItsExpiry`).

**Cost.** One more chain verification for each connection, off the protocol thread. The last step of a rotation reopens the
connections that predate its second step.

**Tests.** `OperatorCertificateTest.certificateWithoutCodeSigningCannotSwap` and
`CertificateExpiryTest.memberConnectionEndsWhenItsAuthorityIsRemoved`. `TlsTest` asserted the bug, that a connection survives
the removal. It now asserts that it survives the renewal, and ends with the removal.
`connectionOutlastsKeyLimitAndIdleTimeoutWhileItCannotBeReplaced` asserted the other half of the bug. Four tests in `CertificateExpiryTest`
replace it: a certificate or an authority that expires, and each renewed in time.
