package org.baton.core.member.transfer;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.core.member.service.OwnNode;
import org.baton.core.memory.NodeMemory;
import org.baton.core.platform.ModuleLoader;
import org.baton.core.platform.Network;
import org.baton.core.platform.Network.Receiver;
import org.baton.core.platform.Platform;
import org.baton.core.stack.FixedModuleContext;
import org.baton.core.stack.ModuleIdentity;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.GroupState;
import org.baton.core.system.BulkTransport;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.Transport;

/** A service stack with fakes of the platform and of the services that transfers require. */
final class FakeMember implements Platform {
  static final MemberConfig CONFIG =
      MemberConfig.builder("test", "localhost:0").memoryOnly().disableSecurity().build();

  final Peer self;
  final LocalMember local;
  final List<SeekableByteChannel> spoolFiles = new ArrayList<>();
  ModuleLoader moduleLoader;
  boolean crashed;
  boolean diskFull;
  long backgroundDelayNanos;

  private final FakeNetwork network;
  private final ServiceStack stack;
  private final Services services;
  private long lastModuleId;

  FakeMember(FakeNetwork network) {
    this(network, "host");
  }

  FakeMember(FakeNetwork network, String host) {
    this.network = network;
    int id = network.members.size() + 1;
    self = new Peer(id, "m" + id, host, host + ":" + id);
    local = new LocalMember(self, CONFIG, true, this, new Counters());
    stack = new ServiceStack(network::getNanos);
    services = install(Services::new);
    network.members.put(self, this);
  }

  <M extends ProtocolModule> M install(Function<FixedModuleContext, M> constructor) {
    lastModuleId++;
    M module = stack.install(new ModuleIdentity(lastModuleId, "m" + lastModuleId), constructor);
    stack.start();
    return module;
  }

  void schedule(long delayNanos, Runnable task) {
    network.schedule(
        delayNanos,
        () -> {
          if (!crashed) {
            task.run();
            stack.runPending();
          }
        });
  }

  void notifyGroup(Consumer<OwnNode.Events> notification) {
    schedule(0, () -> notification.accept(services.groupEvents));
  }

  void notifyState(GroupState state) {
    notifyGroup(events -> events.onState(state, state.createMemberRoster(self)));
  }

  long getCounter(String name) {
    return local.counters().register(name).get();
  }

  @Override
  public long nanoTime() {
    return network.getNanos();
  }

  @Override
  public long getEpochMicros() {
    return NANOSECONDS.toMicros(nanoTime());
  }

  @Override
  public RandomGenerator getRandom() {
    return network.random;
  }

  @Override
  public Network getNetwork() {
    throw new AssertionError("transfers use the transport services");
  }

  @Override
  public ModuleLoader getModuleLoader() {
    return moduleLoader;
  }

  @Override
  public Executor getProtocolExecutor() {
    return task -> schedule(0, task);
  }

  @Override
  public Executor getDeliveryExecutor() {
    return getProtocolExecutor();
  }

  @Override
  public Executor getResultExecutor() {
    return getProtocolExecutor();
  }

  @Override
  public Executor getBackgroundExecutor() {
    return task ->
        schedule(
            backgroundDelayNanos + network.random.nextLong(FakeNetwork.DELAY_NANOS / 10), task);
  }

  @Override
  public NodeMemory createNodeMemory() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Optional<NodeMemory> attachNodeMemory(long nodeId) {
    return Optional.empty();
  }

  @Override
  public SeekableByteChannel createSpoolFile() throws IOException {
    if (diskFull) {
      throw new IOException("No space left on device");
    }
    spoolFiles.add(
        FileChannel.open(Files.createTempFile("test", ".spool"), READ, WRITE, DELETE_ON_CLOSE));
    return spoolFiles.getLast();
  }

  @Override
  public void shutDown() {
    crashed = true;
  }

  private final class Services implements ProtocolModule, Clock, Transport {
    final ModuleContext context;
    final OwnNode.Events groupEvents;

    Services(ModuleContext context) {
      this.context = context;
      context.provide(Clock.SERVICE, this);
      context.provide(Transport.SERVICE, this);
      context.provide(BulkTransport.SERVICE, this::sendBulk);
      context.provide(Randomness.SERVICE, network.random::nextLong);
      Object unusedNode =
          Proxy.newProxyInstance(
              OwnNode.class.getClassLoader(), new Class<?>[] {OwnNode.class}, (_, _, _) -> null);
      context.provide(OwnNode.SERVICE, (OwnNode) unusedNode);
      groupEvents = context.getNotifier(OwnNode.SERVICE);
    }

    @Override
    public long getNanos() {
      return network.getNanos();
    }

    @Override
    public void schedule(long deadlineNanos, Listener<Alarm> listener) {
      FakeMember.this.schedule(
          deadlineNanos - getNanos(), () -> context.getReplier(Clock.SERVICE, listener).onAlarm());
    }

    @Override
    public long getLastHeardNanos(Peer peer) {
      return 0;
    }

    @Override
    public void send(List<Peer> destinations, Listener<Receiver> listener, byte[] message) {
      network.transmit(
          destinations.getFirst(),
          target ->
              target
                  .services
                  .context
                  .getReplier(Transport.SERVICE, listener)
                  .onMessage(self, message));
    }

    private void sendBulk(
        List<Peer> destinations,
        Listener<BulkTransport.Receiver> listener,
        byte[] header,
        ByteBuf body) {
      byte[] bytes = ByteBufUtil.getBytes(body);
      if (bytes.length > 0 && network.drawFault()) {
        bytes[network.random.nextInt(bytes.length)]++;
      }
      network.transmitBulk(
          destinations.getFirst(),
          bytes.length,
          target ->
              target
                  .services
                  .context
                  .getReplier(BulkTransport.SERVICE, listener)
                  .onFrame(self, header, Unpooled.wrappedBuffer(bytes)));
    }
  }
}
