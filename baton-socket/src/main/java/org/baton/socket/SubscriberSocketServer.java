package org.baton.socket;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.SubscriberConfig;
import org.baton.api.Subscription;
import org.baton.api.SubscriptionException;
import org.baton.api.SubscriptionStart;
import org.baton.core.text.PlainTextLogger;
import org.baton.socket.SocketListener.HandshakeException;
import org.slf4j.Logger;

/** Gives each client of a Unix domain socket a subscription of its own. */
public final class SubscriberSocketServer implements AutoCloseable {
  private static final Logger LOG = PlainTextLogger.getLogger(SubscriberSocketServer.class);
  private static final int MAX_CLIENT_COUNT = 64;

  private final SubscriberConfig config;
  private final SocketListener listener;
  private final Set<SocketChannel> channels = ConcurrentHashMap.newKeySet();

  /**
   * Listens on {@code path}.
   *
   * @param users who may connect; if empty, the user of this process
   * @param config the settings of each subscription, whose client replaces the name
   */
  public SubscriberSocketServer(Path path, Set<UserPrincipal> users, SubscriberConfig config)
      throws IOException {
    this.config = config;
    var service =
        new SocketListener.Service(
            FrameType.SUBSCRIBE,
            LocalSocketServer.PROTOCOL_VERSION,
            config.group(),
            this::admitClient);
    listener = new SocketListener(path, users, service);
    listener.start();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (SocketChannel channel : channels) {
      channel.close();
    }
  }

  private boolean admitClient(SocketChannel channel, int version, Frame request)
      throws IOException, HandshakeException {
    String name = request.getString();
    String start = request.getString();
    request.requireEnd();
    if (channels.size() >= MAX_CLIENT_COUNT) {
      throw new HandshakeException(
          ErrorCode.BUSY, "the daemon already has " + MAX_CLIENT_COUNT + " clients");
    }
    var output = new FrameWriter(version);
    var events = new EventFrames(output);
    events.enablePositions();
    Subscription subscription = subscribe(name, start, events);
    channels.add(channel);

    Thread.ofPlatform()
        .daemon()
        .name("baton-socket-writer")
        .start(() -> writeFrames(channel, output, subscription));
    Thread.ofPlatform()
        .daemon()
        .name("baton-socket-reader")
        .start(
            () -> {
              awaitDisconnect(channel);
              output.endOutput();
              subscription.close();
              channels.remove(channel);
            });
    return true;
  }

  private Subscription subscribe(String name, String start, Application events)
      throws HandshakeException {
    try {
      return Baton.subscribe(
          new SubscriberConfig(config.group(), name, config.seeds(), config.credentials()),
          SubscriptionStart.parse(start),
          events);
    } catch (IllegalArgumentException e) {
      throw new HandshakeException(ErrorCode.INVALID_ARGUMENT, "%.300s".formatted(e.getMessage()));
    }
  }

  /** SUBSCRIBED bypasses the queue, which may have the first events already. */
  private static void writeFrames(
      SocketChannel channel, FrameWriter output, Subscription subscription) {
    var _ =
        subscription
            .whenTerminated()
            .whenComplete(
                (_, cause) -> {
                  if (cause != null && cause.getCause() instanceof SubscriptionException failure) {
                    output.endWith(
                        new FrameBuilder(FrameType.SUBSCRIPTION_FAILED)
                            .putString(failure.getReason().name())
                            .putString(failure.getDetail())
                            .putLong(failure.getIndex()));
                  }
                });
    try (channel) {
      if (subscription.whenStarted().handle((_, cause) -> cause == null).join()) {
        channel.write(new FrameBuilder(FrameType.SUBSCRIBED).toBuffer());
      }
      output.writeTo(channel);
    } catch (IOException e) {
      LOG.debug("Cannot write to a subscriber's client", e);
    }
  }

  /** A client sends nothing after its first frame. */
  private static void awaitDisconnect(SocketChannel channel) {
    try (channel) {
      channel.read(ByteBuffer.allocate(1));
    } catch (IOException e) {
      LOG.debug("Cannot read from a subscriber's client", e);
    }
  }
}
