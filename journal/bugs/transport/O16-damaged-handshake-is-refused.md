# O16: a damaged handshake ended a join

**Found by** a model-run test of the fix of [L12](L12-damaged-plaintext-frames.md).

**Symptom.** Without TLS, one flipped bit in the version or a string length of a hello terminated the joiner as `FAILED`.

**Cause.** That fix verified the checksum last, so that a hello of version 6, which has none, would get its refusal. The wrong
guess was that a refusal is harmless. A joiner gives up once all its seeds have refused it.

**Fix.** The checksum comes first. A frame that fails it is damaged if it names this version, or would be intact if it did.
The connection then closes without a reply, and the joiner tries again.

**Limit.** A length prefix above 16 KiB is still refused, because the first four bytes of another protocol look the same.

**Tests.** `DamagedFrameTest` now rejects a refusal too. Three cases of `HandshakeTest` alter a hello on purpose, and now give it
a valid checksum.
