package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Splits a stream into frames, each a big-endian 32-bit length followed by that many bytes. Every
 * frame gets a buffer of its own size, so retaining it retains no other memory.
 *
 * <p>With {@link #requireChecksums}, the length is followed by its complement, and the content by
 * its {@link FrameChecksum}. A damaged length would otherwise stall the stream until enough bytes
 * had arrived for the checksum to fail.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
  static final int PREFIX_BYTES = Integer.BYTES;

  /** The length that announces an orderly close: the sender writes nothing after it. */
  static final int CLOSE_NOTICE = -1;

  /** The length that only shows that its sender is reading. See {@link SilenceDetector}. */
  static final int ACKNOWLEDGEMENT = -2;

  /** The length that is acknowledged like a frame, and has no other effect. */
  static final int PROBE = -3;

  /** The user events for {@link #CLOSE_NOTICE}, {@link #PROBE} and {@link #setAdmission}. */
  enum Event {
    CLOSE_NOTICE_RECEIVED,
    PROBE_RECEIVED,
    FRAME_SKIPPED
  }

  private static final int NO_LENGTH = -1;

  private int maxFrameBytes;
  private boolean hasChecksums;

  /** The length whose complement is the next prefix, or {@link #NO_LENGTH}. */
  private int uncheckedLength = NO_LENGTH;

  private int prefix;
  private int prefixByteCount;
  private int frameLength;
  private @Nullable ByteBuf partialFrame;
  private boolean stopped;
  private IntPredicate admission = _ -> true;
  private int bytesToSkip;

  FrameDecoder(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  void setMaxFrameBytes(int value) {
    maxFrameBytes = value;
  }

  /** A frame whose length {@code value} rejects is read without a buffer, and discarded. */
  void setAdmission(IntPredicate value) {
    admission = value;
  }

  boolean isInsideFrame() {
    return partialFrame != null || bytesToSkip > 0;
  }

  /** Applies from the next frame on. */
  void requireChecksums() {
    hasChecksums = true;
  }

  /** Returns the length of the partial frame, or else of the last complete one. */
  int getFrameLength() {
    return frameLength;
  }

  /**
   * Returns the incomplete frame, which has room for the next frame's prefix. A caller may retain
   * it, append to it and pass it to {@link #channelRead}, which then copies nothing.
   */
  @Nullable ByteBuf getPartialFrame() {
    return partialFrame;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares content.
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      if (input == partialFrame) {
        consumeInPlace(context, input);
      } else {
        consumeByCopy(context, input);
      }
    } finally {
      input.release();
    }
  }

  private void consumeInPlace(ChannelHandlerContext context, ByteBuf frame) {
    if (frame.writerIndex() < frameLength) {
      return;
    }
    for (int index = frameLength; index < frame.writerIndex(); index++) {
      appendPrefixByte(frame.getUnsignedByte(index));
    }
    emitFrame(context, frame.writerIndex(frameLength));
    if (prefixByteCount == PREFIX_BYTES) {
      startFrame(context);
    }
  }

  private void consumeByCopy(ChannelHandlerContext context, ByteBuf input) {
    while (input.isReadable() && !stopped) {
      ByteBuf frame = partialFrame;
      if (bytesToSkip > 0) {
        int byteCount = Math.min(input.readableBytes(), bytesToSkip);
        input.skipBytes(byteCount);
        bytesToSkip -= byteCount;
        if (bytesToSkip == 0) {
          context.fireUserEventTriggered(Event.FRAME_SKIPPED);
        }
      } else if (frame == null && prefixByteCount == 0 && input.isReadable(PREFIX_BYTES)) {
        prefix = input.readInt();
        startFrame(context);
      } else if (frame == null) {
        appendPrefixByte(input.readUnsignedByte());
        if (prefixByteCount == PREFIX_BYTES) {
          startFrame(context);
        }
      } else {
        int byteCount = Math.min(input.readableBytes(), frameLength - frame.writerIndex());
        frame.writeBytes(input.internalNioBuffer(input.readerIndex(), byteCount));
        input.skipBytes(byteCount);
        if (frame.writerIndex() == frameLength) {
          emitFrame(context, frame);
        }
      }
    }
  }

  private void appendPrefixByte(int value) {
    prefix = prefix << 8 | value;
    prefixByteCount++;
  }

  private void startFrame(ChannelHandlerContext context) {
    prefixByteCount = 0;
    if (uncheckedLength != NO_LENGTH) {
      startCheckedFrame(context);
      return;
    }
    if (prefix == ACKNOWLEDGEMENT) {
      return;
    }
    if (prefix == PROBE) {
      context.fireUserEventTriggered(Event.PROBE_RECEIVED);
      return;
    }
    stopped = true; // Stays set unless the frame is allocated: the stream position is then lost.
    if (prefix == CLOSE_NOTICE) {
      context.fireUserEventTriggered(Event.CLOSE_NOTICE_RECEIVED);
      return;
    }
    if (prefix < 0 || prefix > maxFrameBytes) {
      throw new CorruptedFrameException(
          "frame length " + prefix + " is outside 0 to " + maxFrameBytes);
    }
    if (hasChecksums) {
      uncheckedLength = prefix;
      stopped = false;
    } else {
      allocateFrame(context, prefix);
    }
  }

  private void startCheckedFrame(ChannelHandlerContext context) {
    int length = uncheckedLength;
    uncheckedLength = NO_LENGTH;
    stopped = true;
    if (prefix != ~length) {
      throw new CorruptedFrameException(
          "frame length " + length + " does not match its complement, " + prefix);
    }
    allocateFrame(context, length + FrameChecksum.BYTES);
  }

  private void allocateFrame(ChannelHandlerContext context, int length) {
    if (!admission.test(length)) {
      bytesToSkip = length;
      stopped = false;
      return;
    }
    frameLength = length;
    int capacity = frameLength + PREFIX_BYTES;
    ByteBuf frame = context.alloc().directBuffer(capacity, capacity);
    stopped = false;
    partialFrame = frame;
    if (frameLength == 0) {
      emitFrame(context, frame);
    }
  }

  private void emitFrame(ChannelHandlerContext context, ByteBuf frame) {
    partialFrame = null;
    if (hasChecksums) {
      if (!FrameChecksum.isIntact(frame)) {
        stopped = true;
        frame.release();
        throw new CorruptedFrameException("a frame does not match its checksum");
      }
      frame.writerIndex(frameLength - FrameChecksum.BYTES);
    }
    context.fireChannelRead(frame);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    stopped = true;
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
  }
}
