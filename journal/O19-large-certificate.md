# O19: members with a large certificate cannot connect (open)

**Found by** a model-run test of the fix of [H22](H22-unusable-certificate.md). Release 0.2.0 has it too.

**Symptom.** With 400 or 900 DNS names in the member certificate, `member --check` passes, but no member joins, and nothing is
logged. With 10 or 2,500 names, they join.

**Cause.** Unknown. It shows with two `TcpNetwork` instances alone, so it is in the transport. An untested guess: session tickets
contain the client's certificate, and overflow the TLS engine's output buffer. No fix was tried.

**Test.** `MemberCredentialsTest.membersWith400NamesInTheirCertificateConnect`, an expected failure.
