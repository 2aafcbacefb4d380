package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Drives a connection's TLS engine once Netty's {@code SslHandler} has completed the handshake.
 * Unlike that handler it allocates no buffer, encrypts a large frame from where it is, and decrypts
 * it into its own buffer. Measurements: journal/decisions/transport-buffers.md.
 */
final class TlsStream extends ChannelInboundHandlerAdapter implements ByteSink {
  /** Holds any record, encrypted or not. */
  static final int MAX_RECORD_BYTES = 17 << 10;

  private final SSLEngine engine;
  private final ByteSink socket;
  private final FrameDecoder decoder;
  private final SharedBuffers buffers;

  /** The start of an incomplete record. Only the JDK's engine leaves it unconsumed. */
  private @Nullable ByteBuffer partialRecord;

  private TlsStream(SSLEngine engine, Channel channel, SharedBuffers buffers) {
    this.engine = ReferenceCountUtil.retain(engine);
    this.socket = new SocketWriter(channel);
    this.decoder = channel.pipeline().get(FrameDecoder.class);
    this.buffers = buffers;
  }

  /** Takes the engine, and any unread bytes, from the {@code SslHandler} of {@code channel}. */
  static TlsStream replaceHandshake(Channel channel, SharedBuffers buffers) {
    SslHandler handshake = channel.pipeline().get(SslHandler.class);
    var stream = new TlsStream(handshake.engine(), channel, buffers);
    channel.pipeline().replace(handshake, null, stream);
    return stream;
  }

  @Override
  public void writeBytes(ByteBuffer... parts) throws IOException {
    ByteBuffer records = buffers.encryptedOutput.clear();
    for (ByteBuffer part : parts) {
      while (part.hasRemaining()) {
        if (records.remaining() < MAX_RECORD_BYTES) {
          socket.writeBytes(records.flip());
          records.clear();
        }
        SSLEngineResult result = engine.wrap(part, records);
        if (!hasProgressed(result)) {
          throw new SSLException("the TLS engine cannot encrypt: " + result);
        }
      }
    }
    socket.writeBytes(records.flip());
  }

  @Override
  public void endStream() throws IOException {
    engine.closeOutbound();
    writeEngineMessages();
  }

  /** Sends the engine's pending alerts and key updates. */
  private void writeEngineMessages() throws IOException {
    ByteBuffer record = buffers.encryptedOutput;
    while (engine.wrap(ByteBuffer.allocate(0), record.clear()).bytesProduced() > 0) {
      socket.writeBytes(record.flip());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    ByteBuf input = (ByteBuf) message;
    try {
      ByteBuffer records = input.internalNioBuffer(input.readerIndex(), input.readableBytes());
      if (partialRecord != null) {
        int byteCount = partialRecord.remaining() + records.remaining();
        records = ByteBuffer.allocate(byteCount).put(partialRecord).put(records).flip();
      }
      decryptRecords(context, records);
      partialRecord =
          records.hasRemaining()
              ? ByteBuffer.allocate(records.remaining()).put(records).flip()
              : null;
    } finally {
      input.release();
    }
  }

  private void decryptRecords(ChannelHandlerContext context, ByteBuffer records)
      throws IOException {
    boolean mayHaveMore = true;
    while (mayHaveMore) {
      ByteBuf output = selectOutput();
      ByteBuffer plaintext = output.internalNioBuffer(output.writerIndex(), output.writableBytes());
      SSLEngineResult result = engine.unwrap(records, plaintext);
      // BoringSSL holds back the part of a record that did not fit.
      mayHaveMore = hasProgressed(result) && (records.hasRemaining() || !plaintext.hasRemaining());
      if (result.bytesProduced() > 0) {
        output.writerIndex(output.writerIndex() + result.bytesProduced());
        context.fireChannelRead(output.retain());
      }
      if (result.getStatus() == Status.CLOSED) {
        context.close();
        return;
      }
      if (result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        writeEngineMessages();
        mayHaveMore |=
            records.hasRemaining() && engine.getHandshakeStatus() != HandshakeStatus.NEED_WRAP;
      } else if (result.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
        engine.getDelegatedTask().run();
      }
    }
  }

  private ByteBuf selectOutput() {
    ByteBuf frame = decoder.getPartialFrame();
    return frame != null && frame.isWritable(MAX_RECORD_BYTES)
        ? frame
        : buffers.decryptedInput.clear();
  }

  private static boolean hasProgressed(SSLEngineResult result) {
    return result.bytesConsumed() > 0 || result.bytesProduced() > 0;
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    ReferenceCountUtil.release(engine);
  }
}
