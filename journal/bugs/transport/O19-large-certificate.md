# O19: members with a large certificate could not connect

**Found by** a model-run test of the fix of [H22](H22-unusable-certificate.md). Release 0.2.0 has it too.

**Symptom.** With 400 or 900 DNS names in the member certificate, `member --check` passed, but no member joined, and nothing was
logged.

**Cause.** BoringSSL sends two session tickets with the first write, and each contains the client's certificate. With tickets that large,
Netty's handler had not yet written the reply to the hello when `TlsStream` replaced it. The write failed with "Pending write on
removal of SslHandler", which nobody observed. Operators could connect, because their connections keep the handler.

**Fix.** The takeover waits for the handler's writes. That fixed the sizes that we tried up to 900 names. From 1,100 to 2,500, the first
write fails inside BoringSSL, so the check of new credentials now includes that write, and refuses them with the cause.

**A failed attempt.** No client of Baton resumes a session, so tickets are useless. Netty can disable them only for the whole JVM. Setting the
option through `netty-tcnative` crashed the JVM, because the pointer that Netty exposes is not the one that this call takes.

**Test.** `MemberCredentialsTest.certificatesWithManyNamesConnect`, for members and operators, and `certificateThatIsTooLargeForTlsIsNeverLoaded`. They take 2 s.
