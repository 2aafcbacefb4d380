package org.baton.scenario.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Calls C library functions of up to four integer or pointer arguments. The 64-bit Linux calling
 * conventions pass those in registers and ignore unused ones, so one descriptor serves them all.
 */
@SuppressWarnings("restricted")
final class Libc {
  private static final Linker LINKER = Linker.nativeLinker();
  private static final FunctionDescriptor DESCRIPTOR =
      FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle CALL = LINKER.downcallHandle(DESCRIPTOR);
  private static final MethodHandle CALL_WITH_ERRNO =
      LINKER.downcallHandle(DESCRIPTOR, Linker.Option.captureCallState("errno"));

  private Libc() {}

  static MemorySegment findFunction(String name) {
    return LINKER.defaultLookup().findOrThrow(name);
  }

  /** Calls {@code function} without allocating, and returns its result. */
  static int call(MemorySegment function, long first, long second, long third) {
    try {
      return (int) CALL.invokeExact(function, first, second, third, 0L);
    } catch (Throwable e) {
      throw new LinkageError("a native call failed", e);
    }
  }

  /** Calls the function {@code name}, and reports a negative result with its errno. */
  static int callChecked(String name, long first, long second, long third) throws IOException {
    MemoryLayout layout = Linker.Option.captureStateLayout();
    int result;
    int errno;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(layout);
      result =
          (int) CALL_WITH_ERRNO.invokeExact(findFunction(name), state, first, second, third, 0L);
      errno =
          state.get(JAVA_INT, layout.byteOffset(MemoryLayout.PathElement.groupElement("errno")));
    } catch (Throwable e) {
      throw new LinkageError("the call of " + name + " failed", e);
    }
    if (result < 0) {
      throw new IOException(name + " failed with errno " + errno);
    }
    return result;
  }
}
