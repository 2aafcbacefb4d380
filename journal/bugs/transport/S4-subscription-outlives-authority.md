# S4: a subscription outlived the member's authority, certificate and key

**Found by** a model that tested 0.4.0: the authority on real processes, and the rest by reading.

**Symptom.** A subscriber's `ca.pem` is replaced, which is the only revocation. New subscriptions are refused, but the open one keeps delivering. It also outlived the member's certificate,
and neither a subscription nor an operator's connection had a limit for its AES-GCM key.

**Cause.** Only the member checked its peer every second, and only that peer's chain. Only connections between members counted their bytes.

**Fix.** A subscriber and an operator reload their files every second, and verify the member's chain. Both sides also close at the expiry of their own certificate, so a member ends the sessions of older clients.
`KeyUsageLimit` closes a connection after 128 GiB. A subscriber then continues elsewhere, as after any lost connection.

`baton tail` without `--from` cannot reconnect without a gap, and reaches that limit in 20 minutes at the full rate. Netty gives no access to BoringSSL's key update, or to its TLS 1.3 suites.
So that one connection uses the JDK's TLS with ChaCha20-Poly1305, which has no such limit. A `tail` of 0.4.0 ends at the limit.

**Tests.** `ClientTlsSessionTest`.
