package org.baton.core.system;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.LongObjectHashMap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.spi.ContractViolation;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Carries replies to listeners on other members. A frame is, with big-endian integers:
 *
 * <pre>
 * size   field
 *    8   the listener's module id
 *    2   the listener's index: the negated id of a channel that has one
 *    4   for a bulk frame, the length of its header; otherwise -1
 *  ...   the message, or the header and then the body
 * </pre>
 */
public final class TransportModule implements ProtocolModule, Transport {
  public static final int ENVELOPE_BYTES = 14;
  public static final int NOT_BULK = -1;
  private static final long NEVER_HEARD = Long.MIN_VALUE / 2;
  private static final long LAST_HEARD_EXPIRY_NANOS = SECONDS.toNanos(120);

  private static final class Contact {
    long lastHeardNanos;
  }

  private final ModuleContext context;
  private final Peer self;
  private final Network network;
  private final Clock clock;
  private final Events events;
  private final Timer expiryTimer;
  private final LongObjectHashMap<Contact> contacts = new LongObjectHashMap<>();
  private final Counters.Counter malformedFrames;
  private @Nullable ModuleFrames moduleFrames;

  public TransportModule(ModuleContext context, LocalMember local, Network network) {
    this.context = context;
    this.self = local.self();
    this.network = network;
    this.clock = context.require(Clock.SERVICE);
    this.events = context.getNotifier(Transport.SERVICE);
    this.expiryTimer = new Timer(context, this::expireContacts);
    this.malformedFrames = local.counters().register("malformed_envelopes");
    context.provide(Transport.SERVICE, this);
    context.provide(BulkTransport.SERVICE, this::sendBulk);
  }

  /** Called before the start of a stack that has swappable modules. */
  public void setModuleFrames(ModuleFrames frames) {
    moduleFrames = frames;
  }

  @Override
  public void start() {
    expireContacts();
  }

  @Override
  public void send(List<Peer> destinations, Listener<Receiver> listener, byte[] message) {
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new ContractViolation(
          "a message has " + message.length + " bytes; the limit is " + MAX_MESSAGE_BYTES);
    }
    byte[] frame = prependEnvelope(listener, NOT_BULK, message);
    for (Peer destination : destinations) {
      if (destination.equals(self)) {
        context.getReplier(Transport.SERVICE, listener).onMessage(self, message);
      } else if (moduleFrames != null && listener.moduleId() > FixedModule.LAST_ID) {
        moduleFrames.sendFrame(listener.moduleId(), destination, frame);
      } else {
        network.send(destination, Network.Priority.CONTROL, frame, null);
      }
    }
  }

  private void sendBulk(
      List<Peer> destinations,
      Listener<BulkTransport.Receiver> listener,
      byte[] header,
      ByteBuf body) {
    byte[] frameHeader = prependEnvelope(listener, header.length, header);
    for (Peer destination : destinations) {
      if (destination.equals(self)) {
        context
            .getReplier(BulkTransport.SERVICE, listener)
            .onFrame(self, header, body.retainedSlice());
      } else {
        network.send(destination, Network.Priority.BULK, frameHeader, body);
      }
    }
    body.release();
  }

  @Override
  public long getLastHeardNanos(Peer peer) {
    if (peer.equals(self)) {
      return clock.getNanos();
    }
    Contact contact = contacts.get(peer.id());
    return contact == null ? NEVER_HEARD : contact.lastHeardNanos;
  }

  /** Returns the id of the module to which {@code frame} is addressed, or 0 if it is too short. */
  public static long peekModuleId(ByteBuf frame) {
    return frame.readableBytes() < ENVELOPE_BYTES ? 0 : frame.getLong(frame.readerIndex());
  }

  /** Returns the id of the channel of {@code frame}, whose {@link #peekModuleId} is not 0. */
  public static int peekChannelId(ByteBuf frame) {
    return -frame.getShort(frame.readerIndex() + Long.BYTES);
  }

  /** Queues a received frame for its listener. Called between handlers. */
  public void receiveFrame(Peer source, ByteBuf frame, long nowNanos) {
    recordContact(source, nowNanos);
    int start = frame.readerIndex();
    int contentBytes = frame.readableBytes() - ENVELOPE_BYTES;
    int headerBytes = contentBytes < 0 ? 0 : frame.getInt(start + 10);
    if (headerBytes < NOT_BULK || headerBytes > contentBytes) {
      malformedFrames.increment();
      network.disconnect(source);
      return;
    }
    long moduleId = frame.getLong(start);
    int index = frame.getShort(start + 8);
    byte[] message = new byte[headerBytes == NOT_BULK ? contentBytes : headerBytes];
    frame.getBytes(start + ENVELOPE_BYTES, message);
    if (headerBytes == NOT_BULK) {
      context
          .getReplier(Transport.SERVICE, new Listener<Receiver>(moduleId, index))
          .onMessage(source, message);
    } else {
      ByteBuf body =
          frame.retainedSlice(start + ENVELOPE_BYTES + headerBytes, contentBytes - headerBytes);
      context
          .getReplier(BulkTransport.SERVICE, new Listener<BulkTransport.Receiver>(moduleId, index))
          .onFrame(source, message, body);
    }
  }

  /** Called between handlers. */
  public void reportPeerDown(Peer peer) {
    events.onPeerDown(peer);
  }

  private void recordContact(Peer source, long nowNanos) {
    Contact contact = contacts.get(source.id());
    if (contact == null) {
      contact = new Contact();
      contacts.put(source.id(), contact);
    }
    contact.lastHeardNanos = nowNanos;
  }

  private void expireContacts() {
    long oldestNanos = clock.getNanos() - LAST_HEARD_EXPIRY_NANOS;
    List<Long> expiredIds =
        contacts.entrySet().stream()
            .filter(entry -> entry.getValue().lastHeardNanos < oldestNanos)
            .map(Map.Entry::getKey)
            .toList();
    expiredIds.forEach(contacts::remove);
    expiryTimer.schedule(LAST_HEARD_EXPIRY_NANOS);
  }

  private static byte[] prependEnvelope(Listener<?> listener, int headerBytes, byte[] content) {
    byte[] frame = new byte[ENVELOPE_BYTES + content.length];
    ByteBuffer.wrap(frame)
        .putLong(listener.moduleId())
        .putShort((short) listener.index())
        .putInt(headerBytes)
        .put(content);
    return frame;
  }
}
