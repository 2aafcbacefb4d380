# L12: damaged frames without TLS

**Found by** a model-run test of field faults, with a proxy that flips bits.

**Symptom.** Two members delivered different messages at one index, and both stayed in the view.

**Cause.** Only blocks had a checksum. Slots, votes and handshakes relied on TCP's, which a proxy recomputes. Also, an `Error`
in a write left the connection open after a cut frame, and left its bytes in a buffer that all connections share.

**Fix.** Without TLS, each frame ends with a CRC-32C, and a mismatch closes the connection, whose loss the layers above repair.
Three further paths needed the same:

- The length is followed by its complement. A length that a flipped bit enlarges would otherwise make a control connection
  wait for up to 4 MiB, while it keeps acknowledging its input.
- Handshakes have a checksum. A damaged id could report a live member as down, or attribute frames to another.
- Admin frames have one, because `baton send` carries a payload.

Any failure of a write now closes the connection, and clears the shared buffer.

**Cost.** Wire version 7, so there is no rolling upgrade from 0.2.0. Without TLS, 8 bytes and a CRC on each side for each frame.
With TLS, 4 bytes for each handshake.

**Tests.** `DamagedFrameTest` flips every bit of a frame, a hello and both replies, and cuts a frame. The fuzz test of hellos
accepted a damaged one that still decoded; it now demands that none does.
