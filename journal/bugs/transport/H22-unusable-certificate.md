# H22: members loaded a certificate that TLS cannot use

**Found by** a model-run test of the operator's tools.

**Symptom.** After a renewal with a P-521 key, or without `clientAuth`, `member --check` passed and the members reloaded the
files. No new connection could open, so the next member that restarted could not rejoin.

**Cause.** The validation checked the path and the role, but not what the TLS provider accepts.

**Fix.** At the start, in `--check` and at each reload, the credentials must complete a handshake with themselves, in memory.
A list of allowed curves and usages was rejected, because BoringSSL and the JDK accept different ones.

**Cost.** One handshake for each load.

**Test.** `MemberCredentialsTest`.

**Still open.** The manual promised every EC key. A P-521 key is now refused instead of supported: BoringSSL reports `NO_COMMON_SIGNATURE_ALGORITHMS`.
No fix was tried. `certificateWithAP521KeyIsLoaded` is an expected failure.
