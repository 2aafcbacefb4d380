package org.baton.core.stack;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.spi.ContractViolation;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Service;
import org.junit.jupiter.api.Test;

class ServiceStackTest {
  /** A service with all three parts. */
  public interface Echo {
    Service<Echo, Replies, Events> SERVICE = Service.of(Echo.class, Replies.class, Events.class);

    void echo(int value, Listener<Replies> listener);

    /** The replies. */
    interface Replies {
      void onEcho(int value);
    }

    /** The notifications. */
    interface Events {
      void onEchoed(int value);
    }
  }

  /** A fixed service that supervised modules call. */
  public interface Sink {
    Service<Sink, Service.None, Service.None> SERVICE =
        Service.of(Sink.class, Service.None.class, Service.None.class);

    void accept(List<Integer> values);
  }

  private static final class Client implements ProtocolModule {
    final Echo echo;
    final Listener<Echo.Replies> listener;
    final List<Integer> replies = new ArrayList<>();
    final List<Integer> notifications = new ArrayList<>();
    IntConsumer replyAction = _ -> {};

    Client(ModuleContext context) {
      echo = context.require(Echo.SERVICE);
      listener =
          context.listen(
              Echo.SERVICE,
              value -> {
                replies.add(value);
                replyAction.accept(value);
              });
      context.subscribe(Echo.SERVICE, notifications::add);
    }

    void send(int value) {
      echo.echo(value, listener);
    }
  }

  private long nowNanos;
  private final ServiceStack stack = new ServiceStack(() -> nowNanos);
  private final List<Throwable> faults = new ArrayList<>();
  private final List<Integer> sunkValues = new ArrayList<>();
  private long lastModuleId;

  ServiceStackTest() {
    stack.declareSwappable(Echo.SERVICE);
    install(
        context -> {
          context.provide(
              Sink.SERVICE,
              values -> {
                if (values.contains(-1)) {
                  throw new ContractViolation("-1 is not allowed");
                }
                sunkValues.addAll(values);
              });
          return new ProtocolModule() {};
        });
  }

  @Test
  void replyGoesToTheNamedListenerAndNotificationToAllSubscribers() {
    Client first = install(Client::new);
    Client second = install(Client::new);
    launchEcho(_ -> {});

    first.echo.echo(7, second.listener);
    stack.runPending();

    assertThat(first.replies).isEmpty();
    assertThat(second.replies).containsExactly(7);
    assertThat(first.notifications).containsExactly(7);
    assertThat(second.notifications).containsExactly(7);
  }

  @Test
  void callsInFlightKeepTheirOrderAcrossUnbinds() {
    int initialCount = 10_000;
    int totalCount = 50_000;
    Client client = install(Client::new);
    List<Long> providerIds = new ArrayList<>(List.of(launchEcho(_ -> {})));
    int[] nextValue = {0};
    // Each reply makes a new request, so 10,000 calls are in flight at each of the unbinds.
    client.replyAction =
        value -> {
          if (nextValue[0] < totalCount) {
            client.send(nextValue[0]++);
          }
          if (value % 997 == 0) {
            stack.unbind(Echo.SERVICE);
          }
        };
    while (nextValue[0] < initialCount) {
      client.send(nextValue[0]++);
    }

    for (stack.runPending(); client.replies.size() < totalCount; stack.runPending()) {
      assertThat(providerIds).hasSizeLessThan(100);
      providerIds.add(launchEcho(_ -> {}));
    }

    assertThat(client.replies).isEqualTo(IntStream.range(0, totalCount).boxed().toList());
    assertThat(providerIds).hasSizeGreaterThan(4);
    assertThat(faults).isEmpty();
  }

  @Test
  void waitingRequestsPrecedeThoseMadeAfterTheBind() {
    Client client = install(Client::new);
    client.send(1);
    stack.runPending();
    client.send(2);
    launchEcho(_ -> {});
    client.send(3);

    stack.runPending();

    assertThat(client.replies).containsExactly(1, 2, 3);
  }

  @Test
  void waitingRequestsAreBounded() {
    Client client = install(Client::new);
    IntStream.rangeClosed(0, Route.MAX_WAITING_REQUESTS).forEach(client::send);

    assertThatThrownBy(stack::runPending).rootCause().hasMessageContaining("already wait for Echo");
  }

  @Test
  void handlersAreNotReentered() {
    Client client = install(Client::new);
    List<String> steps = new ArrayList<>();
    launchEcho(
        value -> {
          steps.add("enter " + value);
          if (value == 1) {
            client.send(2);
          }
          steps.add("exit " + value);
        });

    client.send(1);
    stack.runPending();

    assertThat(steps).containsExactly("enter 1", "exit 1", "enter 2", "exit 2");
  }

  @Test
  void interceptorsRunInReverseOrderOfRegistration() {
    install(
        context -> {
          context.interceptRequests(Echo.SERVICE, next -> (v, l) -> next.echo(v + 1, l));
          context.interceptRequests(Echo.SERVICE, next -> (v, l) -> next.echo(v * 10, l));
          context.interceptNotifications(Echo.SERVICE, next -> v -> next.onEchoed(-v));
          return new ProtocolModule() {};
        });
    Client client = install(Client::new);
    launchEcho(_ -> {});

    client.send(4);
    stack.runPending();

    assertThat(client.replies).containsExactly(41);
    assertThat(client.notifications).containsExactly(-41);
  }

  /** Otherwise a swap could overtake a turn, and the new order module would receive it twice. */
  @Test
  void interceptedRequestIsNotOvertakenByLaterCalls() {
    List<Sink> sinks = new ArrayList<>();
    install(
        context -> {
          context.interceptRequests(Echo.SERVICE, next -> (v, l) -> next.echo(v - 1, l));
          sinks.add(context.require(Sink.SERVICE));
          return new ProtocolModule() {};
        });
    Client client = install(Client::new);
    launchEcho(sunkValues::add);

    client.send(2);
    sinks.getFirst().accept(List.of(2));
    stack.runPending();

    assertThat(sunkValues).containsExactly(1, 2);
  }

  @Test
  void replyWaitsForAFutureModuleAndIsDroppedForARetiredOne() {
    Client client = install(Client::new);
    launchEcho(_ -> {});
    client.echo.echo(1, new Listener<>(lastModuleId + 1, 0));
    stack.runPending();

    Client future = install(Client::new);
    stack.runPending();
    stack.remove(future.listener.moduleId());
    client.echo.echo(2, future.listener);
    stack.runPending();

    assertThat(future.replies).containsExactly(1);
  }

  @Test
  void replacedProviderNoLongerNotifies() {
    Client client = install(Client::new);
    launchEcho(value -> launchEcho(_ -> {}));

    client.send(1);
    stack.runPending();

    assertThat(client.replies).containsExactly(1);
    assertThat(client.notifications).isEmpty();
  }

  @Test
  void stackWithAMissingOrDuplicateProviderIsRefused() {
    ServiceStack incomplete = new ServiceStack(() -> 0);
    incomplete.install(new ModuleIdentity(1, "client"), Client::new);
    assertThatThrownBy(incomplete::start)
        .hasMessage("client requires Echo, which no module provides");

    assertThatThrownBy(
            () ->
                install(
                    context -> {
                      context.provide(Sink.SERVICE, _ -> {});
                      return new ProtocolModule() {};
                    }))
        .hasMessageContaining("both provide Sink");
  }

  @Test
  void launchOfAModuleWithoutItsServiceIsAFault() {
    launch(_ -> new ProtocolModule() {});

    stack.runPending();

    assertThat(faults).singleElement().asString().contains("must provide Echo alone");
  }

  @Test
  void throwingModuleIsRemovedAndLaterRequestsWaitForItsSuccessor() {
    Client client = install(Client::new);
    launchEcho(value -> Objects.checkIndex(value, 2));
    IntStream.range(0, 5).forEach(client::send);

    stack.runPending();
    launchEcho(_ -> {});
    stack.runPending();

    assertThat(faults)
        .singleElement()
        .asString()
        .startsWith(IndexOutOfBoundsException.class.getName());
    assertThat(client.replies).endsWith(3, 4);
  }

  @Test
  void violationIsAttributedToTheCaller() {
    launchWithSink(sink -> sink.accept(List.of(-1)));

    assertThat(faults).singleElement().asString().contains("-1 is not allowed");
  }

  @Test
  void floodIsAFaultEvenIfTheModuleCatchesIt() {
    launchWithSink(
        sink -> {
          try {
            Stream.generate(() -> List.of(1)).forEach(sink::accept);
          } catch (ContractViolation expected) {
            // The module tries to hide its fault.
          }
        });

    assertThat(faults).singleElement().asString().contains("calls in 100 ms");
    assertThat(sunkValues).isEmpty();
  }

  /** The time passes in a fixed module, so the supervised one causes no stall. */
  @Test
  void endlessChainOfCallsIsAFloodAtAnySpeed() {
    Client client = install(Client::new);
    launchEcho(_ -> {});
    client.replyAction =
        value -> {
          nowNanos += 10_000;
          if (value < 500_000) {
            client.send(value + 1);
          }
        };

    client.send(0);
    stack.runPending();

    assertThat(faults).singleElement().asString().contains("without a break");
  }

  @Test
  void queuedCallDoesNotSeeLaterChangesToAList() {
    launchWithSink(
        sink -> {
          List<Integer> values = new ArrayList<>(List.of(1));
          sink.accept(values);
          values.add(2);
        });

    assertThat(sunkValues).containsExactly(1);
  }

  @Test
  void anotherThreadContinuesAfterAStuckHandlerAndTheOldThreadCannotInterfere() throws Exception {
    Semaphore entered = new Semaphore(0);
    Semaphore released = new Semaphore(0);
    Client client = install(Client::new);
    launchEcho(
        _ -> {
          entered.release();
          released.acquireUninterruptibly();
        });
    client.send(1);
    client.send(2);
    CompletableFuture<Void> oldThread =
        CompletableFuture.runAsync(stack::runPending, task -> new Thread(task).start());
    entered.acquire();

    assertThat(requireNonNull(stack.getGuard().getCurrentExecution()).tryAbandon()).isTrue();
    stack.runPending();
    launchEcho(_ -> {});
    released.release();
    assertThatThrownBy(oldThread::join).hasCauseInstanceOf(AbandonedThreadError.class);
    stack.runPending();

    assertThat(faults).singleElement().asString().contains("did not return");
    assertThat(client.replies).containsExactly(2);
  }

  private <M extends ProtocolModule> M install(Function<FixedModuleContext, M> constructor) {
    M module = stack.install(new ModuleIdentity(++lastModuleId, "fixed"), constructor);
    stack.start();
    return module;
  }

  private long launch(Function<ModuleContext, ProtocolModule> constructor) {
    stack.launch(
        new ModuleIdentity(++lastModuleId, "echo"), Echo.SERVICE, constructor, faults::add);
    return lastModuleId;
  }

  private long launchEcho(IntConsumer action) {
    return launch(
        context -> {
          Echo.Events events = context.getNotifier(Echo.SERVICE);
          context.provide(
              Echo.SERVICE,
              (value, listener) -> {
                action.accept(value);
                context.getReplier(Echo.SERVICE, listener).onEcho(value);
                events.onEchoed(value);
              });
          return new ProtocolModule() {};
        });
  }

  private void launchWithSink(Consumer<Sink> startAction) {
    launch(
        context -> {
          Sink sink = context.require(Sink.SERVICE);
          context.provide(Echo.SERVICE, (_, _) -> {});
          return new ProtocolModule() {
            @Override
            public void start() {
              startAction.accept(sink);
            }
          };
        });
    stack.runPending();
  }
}
