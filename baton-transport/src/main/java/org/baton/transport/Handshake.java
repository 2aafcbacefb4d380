package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.EOFException;
import java.io.IOException;
import java.io.UTFDataFormatException;
import java.io.UncheckedIOException;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.core.platform.Network.Priority;
import org.baton.transport.security.Role;

/**
 * The first frame in each direction. Strings are in {@link DataOutput#writeUTF} form.
 *
 * <pre>
 * hello: magic(4) version(2) purpose(1) expected-id(8) group peer checksum(4)
 * reply: magic(4) status(1), then a peer if accepted, and otherwise a reason; checksum(4)
 * peer:  id(8) name host address shared-memory-id(8)
 * </pre>
 *
 * Every release from 0.4.0 on sends wire version 9; the feature level decides the rest. A later
 * release may insert fields before a checksum, which this one skips.
 *
 * <p>A hello's first two fields and the layout of a refusal are the same in every version. A
 * refusal by wire version 6 or earlier has no checksum.
 */
final class Handshake {
  static final int MAGIC = 0x4241_544e; // "BATN"
  static final int WIRE_VERSION = 9;
  static final int MAX_FRAME_BYTES = 16 << 10;

  private static final int MAX_NAME_CHARACTERS = 4096;
  private static final int MAX_REASON_LENGTH = 1000;
  private static final int STATUS_ACCEPTED = 0;
  private static final int STATUS_REFUSED = 1;
  private static final int STATUS_OTHER_INCARNATION = 2;

  private Handshake() {}

  /** What a connection carries. */
  enum Purpose {
    CONTROL,
    BULK,
    ADMIN,
    SUBSCRIPTION;

    static Purpose of(Priority priority) {
      return priority == Priority.CONTROL ? CONTROL : BULK;
    }

    Priority toPriority() {
      return this == CONTROL ? Priority.CONTROL : Priority.BULK;
    }

    Role getRequiredRole() {
      return switch (this) {
        case CONTROL, BULK -> Role.MEMBER;
        case ADMIN -> Role.OPERATOR;
        case SUBSCRIPTION -> Role.SUBSCRIBER;
      };
    }
  }

  record Hello(Purpose purpose, long expectedId, String group, Peer sender) {}

  /** The two sides are incompatible, or one does not trust the other. */
  static final class RefusedException extends IOException {
    /** {@code reason} may quote remote input, so it is reduced to one line of bounded length. */
    RefusedException(String reason) {
      super(
          reason
              .substring(0, Math.min(reason.length(), MAX_REASON_LENGTH))
              .replaceAll("\\p{Cc}", " "));
    }
  }

  /** The expected incarnation does not listen at the address. */
  static final class PeerAbsentException extends IOException {
    PeerAbsentException(String reason) {
      super(reason);
    }
  }

  /** Checks that the names in a hello fit into a handshake frame, at 3 bytes per character. */
  static void checkNameLengths(String group, Peer peer) {
    int length = (group + peer.name() + peer.host() + peer.address()).length();
    if (length > MAX_NAME_CHARACTERS) {
      throw new IllegalArgumentException(
          "group, name, host and address have %d characters together; the limit is %d"
              .formatted(length, MAX_NAME_CHARACTERS));
    }
  }

  static ByteBuf encodeHello(Hello hello) {
    return encodeFrame(
        output -> {
          output.writeShort(WIRE_VERSION);
          output.writeByte(hello.purpose().ordinal());
          output.writeLong(hello.expectedId());
          output.writeUTF(hello.group());
          writePeer(output, hello.sender());
        });
  }

  static Hello decodeHello(ByteBuf frame) throws IOException {
    checkUndamaged(frame, Unpooled.buffer().writeInt(MAGIC).writeShort(WIRE_VERSION));
    return decodeFrame(
        frame,
        input -> {
          int version = input.readUnsignedShort();
          if (version != WIRE_VERSION) {
            throw new RefusedException(
                "wire version " + version + " differs from the member's, " + WIRE_VERSION);
          }
          int purpose = input.readUnsignedByte();
          if (purpose >= Purpose.values().length) {
            throw new RefusedException(describeUnknownPurpose(purpose));
          }
          return new Hello(
              Purpose.values()[purpose], input.readLong(), input.readUTF(), readPeer(input));
        });
  }

  static String describeUnknownPurpose(int ordinal) {
    return "connection purpose " + ordinal + " is unknown";
  }

  static ByteBuf encodeAcceptance(Peer acceptor) {
    return encodeFrame(
        output -> {
          output.writeByte(STATUS_ACCEPTED);
          writePeer(output, acceptor);
        });
  }

  /** Encodes the reply for which {@link #decodeReply} throws the same exception. */
  static ByteBuf encodeRejection(Throwable cause) {
    return encodeFrame(
        output -> {
          output.writeByte(
              cause instanceof PeerAbsentException ? STATUS_OTHER_INCARNATION : STATUS_REFUSED);
          output.writeUTF(String.valueOf(cause.getMessage()));
        });
  }

  /** Returns the peer that accepted the connection. */
  static Peer decodeReply(ByteBuf frame) throws IOException {
    if (!isRefusalWithoutChecksum(frame)) {
      checkUndamaged(frame, Unpooled.copyInt(MAGIC));
    }
    return decodeFrame(
        frame,
        input ->
            switch (input.readUnsignedByte()) {
              case STATUS_ACCEPTED -> readPeer(input);
              case STATUS_OTHER_INCARNATION -> throw new PeerAbsentException(input.readUTF());
              default -> throw new RefusedException(input.readUTF());
            });
  }

  /**
   * Damage is no refusal, because the next connection can succeed. A frame of another protocol or
   * version passes: it neither starts with {@code prefix}, nor would it be intact if it did.
   */
  private static void checkUndamaged(ByteBuf frame, ByteBuf prefix) throws IOException {
    int prefixBytes = prefix.readableBytes();
    if (frame.isReadable(prefixBytes) && !FrameChecksum.isIntact(frame)) {
      ByteBuf repaired = Unpooled.copiedBuffer(frame).setBytes(0, prefix, 0, prefixBytes);
      if (repaired.equals(frame) || FrameChecksum.isIntact(repaired)) {
        throw new IOException("the handshake does not match its checksum");
      }
    }
  }

  private static boolean isRefusalWithoutChecksum(ByteBuf frame) {
    ByteBuf fields = frame.duplicate();
    return fields.isReadable(Integer.BYTES + Byte.BYTES + Short.BYTES)
        && fields.readInt() == MAGIC
        && fields.readUnsignedByte() == STATUS_REFUSED
        && fields.readUnsignedShort() == fields.readableBytes();
  }

  private static void writePeer(DataOutput output, Peer peer) throws IOException {
    output.writeLong(peer.id());
    output.writeUTF(peer.name());
    output.writeUTF(peer.host());
    output.writeUTF(peer.address());
    output.writeLong(peer.sharedMemoryId());
  }

  private static Peer readPeer(DataInput input) throws IOException {
    Peer peer =
        new Peer(
            input.readLong(), input.readUTF(), input.readUTF(), input.readUTF(), input.readLong());
    if (peer.id() == Network.ANY_ID) {
      throw new RefusedException("peer id " + Network.ANY_ID + " is reserved");
    }
    return peer;
  }

  private interface BodyWriter {
    void writeBody(DataOutput output) throws IOException;
  }

  private interface BodyReader<T> {
    T readBody(DataInput input) throws IOException;
  }

  private static ByteBuf encodeFrame(BodyWriter writer) {
    ByteBuf frame = Unpooled.buffer().writeInt(0).writeInt(MAGIC);
    try {
      writer.writeBody(new ByteBufOutputStream(frame));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int start = FrameDecoder.PREFIX_BYTES;
    frame.writeInt(
        FrameChecksum.computeChecksum(frame.nioBuffer(start, frame.writerIndex() - start)));
    return frame.setInt(0, frame.writerIndex() - FrameDecoder.PREFIX_BYTES);
  }

  private static <T> T decodeFrame(ByteBuf frame, BodyReader<T> reader) throws IOException {
    try (var input = new ByteBufInputStream(frame)) {
      if (input.readInt() != MAGIC) {
        throw new RefusedException("the first frame is not a Baton handshake");
      }
      return reader.readBody(input);
    } catch (EOFException | UTFDataFormatException e) {
      throw new RefusedException("the handshake is malformed");
    }
  }
}
