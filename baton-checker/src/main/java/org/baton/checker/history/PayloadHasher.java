package org.baton.checker.history;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.ref.Reference;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.util.zip.CRC32C;

/** Computes the CRC32C of payloads without allocating. Not thread-safe. */
final class PayloadHasher {
  /**
   * {@link CRC32C#update(ByteBuffer)} takes a third longer than its intrinsic, which is accessible
   * with a scenario's JVM options. See journal/decisions/harness-cost.md.
   */
  private static final boolean CAN_CALL_INTRINSIC = isOpen(CRC32C.class) && isOpen(Buffer.class);

  private final CRC32C checksum = new CRC32C();
  private final byte[] scratch = new byte[4096];

  /** Hashes the remaining bytes, and leaves the position unchanged. */
  int hashPayload(ByteBuffer payload) {
    int position = payload.position();
    if (CAN_CALL_INTRINSIC && payload instanceof MappedByteBuffer) {
      return Intrinsic.hashRange(payload, position, payload.limit());
    }
    checksum.reset();
    if (payload.isDirect() || payload.hasArray()) {
      checksum.update(payload);
      payload.position(position);
    } else {
      // For a read-only heap buffer, CRC32C would allocate an array on every call.
      for (int offset = position; offset < payload.limit(); offset += scratch.length) {
        int length = Math.min(scratch.length, payload.limit() - offset);
        payload.get(offset, scratch, 0, length);
        checksum.update(scratch, 0, length);
      }
    }
    return (int) checksum.getValue();
  }

  private static boolean isOpen(Class<?> type) {
    return type.getModule().isOpen(type.getPackageName(), PayloadHasher.class.getModule());
  }

  private static final class Intrinsic {
    static final MethodHandle UPDATE;
    static final MethodHandle GET_ADDRESS;

    static {
      try {
        UPDATE =
            MethodHandles.privateLookupIn(CRC32C.class, MethodHandles.lookup())
                .findStatic(
                    CRC32C.class,
                    "updateDirectByteBuffer",
                    MethodType.methodType(int.class, int.class, long.class, int.class, int.class));
        GET_ADDRESS =
            MethodHandles.privateLookupIn(Buffer.class, MethodHandles.lookup())
                .findGetter(Buffer.class, "address", long.class);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot find the intrinsic of CRC32C", e);
      }
    }

    static int hashRange(Buffer direct, int start, int end) {
      try {
        return ~(int) UPDATE.invokeExact(~0, (long) GET_ADDRESS.invokeExact(direct), start, end);
      } catch (Throwable e) {
        throw new LinkageError("cannot call the intrinsic of CRC32C", e);
      } finally {
        Reference.reachabilityFence(direct);
      }
    }
  }
}
