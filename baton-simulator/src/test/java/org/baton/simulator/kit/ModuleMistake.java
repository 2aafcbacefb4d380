package org.baton.simulator.kit;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import org.baton.api.Peer;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Transport;

/** The programming mistakes that a module can make at its boundary with the stack. */
enum ModuleMistake {
  THROWS_ERROR(
      "planted error",
      (_, _) ->
          () -> {
            throw new AssertionError("planted error");
          }),
  THROWS_PLAIN_THROWABLE(
      "planted throwable", (_, _) -> createThrower(new Throwable("planted throwable"))),
  THROWS_INTERRUPTED_EXCEPTION(
      "planted interrupt", (_, _) -> createThrower(new InterruptedException("planted interrupt"))),
  THROWS_OUT_OF_MEMORY_ERROR(
      "planted allocation", (_, _) -> createThrower(new OutOfMemoryError("planted allocation"))),
  THROWS_LINKAGE_ERROR(
      "planted/Class", (_, _) -> createThrower(new NoClassDefFoundError("planted/Class"))),
  THROWS_WITHOUT_MESSAGE(
      "NullPointerException", (_, _) -> createThrower(new NullPointerException())),
  CAUSES_FORM_A_CYCLE(
      "planted cycle",
      (_, _) -> {
        var cause = new IllegalStateException();
        var failure = new IllegalStateException("planted cycle", cause);
        cause.initCause(failure);
        return createThrower(failure);
      }),
  MESSAGE_HAS_UNPAIRED_SURROGATE(
      "planted",
      (_, _) ->
          () -> {
            throw new IllegalStateException("planted " + Character.MIN_HIGH_SURROGATE);
          }),
  MESSAGE_THROWS(
      "UnprintableException",
      (_, _) ->
          () -> {
            throw new UnprintableException(false);
          }),
  MESSAGE_OF_CAUSE_THROWS(
      "planted wrapper",
      (_, _) ->
          () -> {
            throw new IllegalStateException("planted wrapper", new UnprintableException(false));
          }),
  MESSAGE_NEVER_RETURNS(
      "did not return",
      (_, _) ->
          () -> {
            throw new UnprintableException(true);
          }),
  RECURSES_THROUGH_SERVICES("StackOverflowError", ModuleMistake::declareRecursion),
  CALLS_FROM_OWN_THREAD("outside its handlers", ModuleMistake::declareThread),
  ECHOES_TO_PEERS(
      "faster than its peers", (context, roster) -> declareEcho(context, listOthers(roster))),
  ECHOES_TO_ITSELF(
      "without a break", (context, roster) -> declareEcho(context, List.of(roster.getSelf()))),
  PASSES_NULL("is null", (context, _) -> declareSend(context, null)),
  PASSES_NULL_ELEMENT(
      "NullPointerException",
      (context, _) -> declareSend(context, Collections.singletonList(null))),
  PASSES_IDS_AS_PEERS(
      "ClassCastException",
      (context, roster) -> declareSend(context, List.of(roster.getSelf().id())));

  private static final class UnprintableException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final boolean blocks;

    UnprintableException(boolean blocks) {
      this.blocks = blocks;
    }

    @Override
    public String getMessage() {
      while (blocks && !Thread.currentThread().isInterrupted()) {
        LockSupport.park();
      }
      throw new NullPointerException("a field of the exception is null");
    }
  }

  private final String expectedReason;

  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  private final BiFunction<ModuleContext, Roster, Runnable> declaration;

  ModuleMistake(String expectedReason, BiFunction<ModuleContext, Roster, Runnable> declaration) {
    this.expectedReason = expectedReason;
    this.declaration = declaration;
  }

  /** Returns a part of the reason in the swap history. */
  String getExpectedReason() {
    return expectedReason;
  }

  /** Runs in the module's constructor, and returns the handler that makes the mistake. */
  Runnable declareHandler(ModuleContext context, Roster roster) {
    return declaration.apply(context, roster);
  }

  /** The handler also throws a checked {@code failure}, as code in another JVM language can. */
  private static Runnable createThrower(Throwable failure) {
    return () -> ModuleMistake.<RuntimeException>throwAs(failure);
  }

  @SuppressWarnings("unchecked") // The erased cast skips the compiler's check.
  private static <T extends Throwable> void throwAs(Throwable failure) throws T {
    throw (T) failure;
  }

  private static Runnable declareRecursion(ModuleContext context, Roster roster) {
    Clock clock = context.require(Clock.SERVICE);
    Listener<Clock.Alarm> alarm = context.listen(Clock.SERVICE, () -> {});
    return new Runnable() {
      @Override
      public void run() {
        if (clock.getNanos() >= 0) {
          clock.schedule(Long.MAX_VALUE, alarm);
          run();
        }
      }
    };
  }

  static List<Peer> listOthers(Roster roster) {
    return roster.getMembers().stream().filter(it -> !it.equals(roster.getSelf())).toList();
  }

  static Runnable declareEcho(ModuleContext context, List<Peer> destinations) {
    return new Runnable() {
      private final Transport transport = context.require(Transport.SERVICE);
      private final Listener<Transport.Receiver> listener =
          context.listen(Transport.SERVICE, (_, _) -> run());

      @Override
      public void run() {
        transport.send(destinations, listener, new byte[2000]);
      }
    };
  }

  /** The handler is running during the call, and ignores its result. */
  private static Runnable declareThread(ModuleContext context, Roster roster) {
    Clock clock = context.require(Clock.SERVICE);
    return () -> {
      Future<?> call = CompletableFuture.supplyAsync(clock::getNanos, Thread.ofPlatform()::start);
      while (!call.isDone()) {
        Thread.onSpinWait();
      }
    };
  }

  @SuppressWarnings("unchecked") // A raw list has the same effect.
  private static Runnable declareSend(ModuleContext context, List<?> destinations) {
    Transport transport = context.require(Transport.SERVICE);
    Listener<Transport.Receiver> listener = context.listen(Transport.SERVICE, (_, _) -> {});
    return () -> transport.send((List<Peer>) destinations, listener, new byte[1]);
  }
}
