package org.baton.core.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.core.StubContext.createStub;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.core.platform.Platform;
import org.baton.core.stack.ServiceStack;
import org.baton.spi.ContractViolation;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A frame's envelope depends on the ids of its module and its channel alone. */
class ChannelAddressTest {
  private static final Peer SELF = new Peer(1, "a", "a", "a:1");
  private static final Peer REMOTE = new Peer(2, "b", "b", "b:1");
  private static final String CONTROL_FRAME = "0000000000000004" + "fff9" + "ffffffff" + "0102";
  private static final String BULK_FRAME = "0000000000000004" + "fff8" + "00000002" + "0104";

  private record Ping(int number) {}

  private final ServiceStack stack = new ServiceStack(() -> 0);
  private final List<String> sentFrames = new ArrayList<>();

  @Test
  void envelopeIsStable() {
    startStack(
        context -> {
          var control = new Channel<>(context, 7, Ping.class, (_, _) -> {});
          var bulk = new BulkChannel<>(context, 8, Ping.class, (_, _, _) -> {});
          return () -> {
            control.send(REMOTE, new Ping(1));
            bulk.send(REMOTE, new Ping(2), new byte[0]);
          };
        });

    assertThat(sentFrames).containsExactly(CONTROL_FRAME, BULK_FRAME);
  }

  @Test
  void receiverMayHaveOtherTimersAndChannels() {
    List<String> received = new ArrayList<>();
    TransportModule transport =
        startStack(
            context -> {
              var _ = new Timer(context, () -> {});
              for (int id : List.of(9, 7)) {
                var _ =
                    new Channel<>(
                        context,
                        id,
                        Ping.class,
                        (_, ping) -> received.add(id + ": " + ping.number()));
              }
              return () -> {};
            });

    for (String frame : List.of(BULK_FRAME, CONTROL_FRAME)) {
      transport.receiveFrame(REMOTE, Unpooled.wrappedBuffer(HexFormat.of().parseHex(frame)), 0);
    }
    stack.runPending();

    assertThat(received).containsExactly("7: 1");
  }

  @Test
  void timersDoNotMoveAChannelWithoutAnId() {
    startStack(
        context -> {
          var _ = new Timer(context, () -> {});
          var channel = new Channel<>(context, Ping.class, (_, _) -> {});
          return () -> channel.send(REMOTE, new Ping(1));
        });

    assertThat(sentFrames).containsExactly(CONTROL_FRAME.replace("fff9", "0000"));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 7, 32_768})
  void repeatedOrInvalidIdIsRefused(int id) {
    assertThatThrownBy(
            () ->
                startStack(
                    context -> {
                      var _ = new Channel<>(context, 7, Ping.class, (_, _) -> {});
                      var _ = new Channel<>(context, id, Ping.class, (_, _) -> {});
                      return () -> {};
                    }))
        .isInstanceOf(ContractViolation.class)
        .hasMessageContaining("listener id " + id);
  }

  private TransportModule startStack(Function<ModuleContext, Runnable> constructor) {
    Network network =
        createStub(
            Network.class,
            (_, _, arguments) -> sentFrames.add(HexFormat.of().formatHex((byte[]) arguments[2])));
    Platform platform = createStub(Platform.class, (_, _, _) -> network);
    var local = new LocalMember(SELF, null, false, platform, new Counters());
    installModule(
        FixedModule.CLOCK,
        context -> {
          context.provide(Clock.SERVICE, createStub(Clock.class, (_, _, _) -> 0L));
          return () -> {};
        });
    TransportModule transport =
        stack.install(
            FixedModule.TRANSPORT.getIdentity(),
            context -> new TransportModule(context, local, local.platform().getNetwork()));
    installModule(FixedModule.LOG, constructor);
    stack.start();
    stack.runPending();
    return transport;
  }

  /** {@code constructor} returns the module's start handler. */
  private void installModule(FixedModule module, Function<ModuleContext, Runnable> constructor) {
    stack.install(
        module.getIdentity(),
        context -> {
          Runnable startHandler = constructor.apply(context);
          return new ProtocolModule() {
            @Override
            public void start() {
              startHandler.run();
            }
          };
        });
  }
}
