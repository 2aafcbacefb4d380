package org.baton.core.block;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Presents one payload at a time as a buffer of exactly its bytes. A slice allocates for each
 * message, so one view is moved instead, if the JVM's options open {@code java.nio}. See
 * journal/decisions/application-threads.md.
 */
final class PayloadViews {
  private static final boolean CAN_MOVE_VIEW =
      Buffer.class.getModule().isOpen("java.nio", PayloadViews.class.getModule());

  private final ByteBuffer view = ByteBuffer.allocateDirect(0).asReadOnlyBuffer();

  /** See {@link BlockReader#readPayload}. */
  ByteBuffer getView(ByteBuffer messages, int offset, int length) {
    // The slice also reports a range that is out of bounds.
    if (!CAN_MOVE_VIEW
        || !messages.isDirect()
        || offset < 0
        || length < 0
        || length > messages.limit() - offset) {
      return messages.slice(offset, length);
    }
    try {
      long address = (long) BufferFields.GET_ADDRESS.invokeExact((Buffer) messages);
      BufferFields.SET_ADDRESS.invokeExact((Buffer) view, address + offset);
      BufferFields.SET_CAPACITY.invokeExact((Buffer) view, length);
    } catch (Throwable e) {
      throw new LinkageError("cannot access the fields of java.nio.Buffer", e);
    }
    return view.clear().order(ByteOrder.BIG_ENDIAN);
  }

  private static final class BufferFields {
    static final MethodHandle GET_ADDRESS;
    static final MethodHandle SET_ADDRESS;
    static final MethodHandle SET_CAPACITY;

    static {
      try {
        Field address = Buffer.class.getDeclaredField("address");
        Field capacity = Buffer.class.getDeclaredField("capacity");
        address.setAccessible(true);
        capacity.setAccessible(true);
        GET_ADDRESS = MethodHandles.lookup().unreflectGetter(address);
        SET_ADDRESS = MethodHandles.lookup().unreflectSetter(address);
        SET_CAPACITY = MethodHandles.lookup().unreflectSetter(capacity);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot find the fields of java.nio.Buffer", e);
      }
    }
  }
}
