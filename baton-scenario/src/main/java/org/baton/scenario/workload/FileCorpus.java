package org.baton.scenario.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.baton.api.Member;

/**
 * The lines of a user's file, in order and then again from the top. The file is mapped, so all
 * member processes share one copy. Blank lines, line terminators and a byte order mark are skipped.
 */
final class FileCorpus implements Corpus {
  static final int MAX_LINE_BYTES = Member.MAX_MESSAGE_BYTES - PayloadGenerator.HEADER_BYTES;

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  private final MemorySegment content;
  private long position;

  /** Starts at the first line after {@code startFraction} of a file that passed validation. */
  FileCorpus(Path file, double startFraction) throws IOException {
    content = mapFile(file);
    position = (long) (startFraction * content.byteSize());
    if (position > 0) {
      position = findLineEnd();
    }
  }

  /** Throws unless {@code file} has a message, and each of its lines fits in a payload. */
  static void validateFile(Path file) throws IOException {
    var corpus = new FileCorpus(file, 0);
    boolean hasMessage = false;
    while (corpus.position < corpus.content.byteSize()) {
      long end = corpus.findLineEnd();
      if (end - corpus.position > MAX_LINE_BYTES) {
        throw new IllegalArgumentException(
            "%s: the line at offset %d has %d bytes; the limit is %d"
                .formatted(file, corpus.position, end - corpus.position, MAX_LINE_BYTES));
      }
      hasMessage |= !corpus.isBlankUntil(end);
      corpus.position = end + 1;
    }
    if (!hasMessage) {
      throw new IllegalArgumentException(file + ": the payload file has no message");
    }
  }

  private static MemorySegment mapFile(Path file) throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IllegalArgumentException(file + ": the payload file is not a regular file");
    }
    try (FileChannel channel = FileChannel.open(file)) {
      MemorySegment bytes =
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
      long mismatch = bytes.mismatch(MemorySegment.ofArray(BYTE_ORDER_MARK));
      boolean hasMark = mismatch < 0 || mismatch == BYTE_ORDER_MARK.length;
      return hasMark ? bytes.asSlice(BYTE_ORDER_MARK.length) : bytes;
    }
  }

  @Override
  public int writeMessage(byte[] target, int offset) {
    long end = findLineEnd();
    while (isBlankUntil(end)) {
      position = end >= content.byteSize() ? 0 : end + 1;
      end = findLineEnd();
    }
    int length = (int) (end - position);
    MemorySegment.copy(content, ValueLayout.JAVA_BYTE, position, target, offset, length);
    position = end;
    return offset + length;
  }

  @Override
  public int getMaxMessageBytes() {
    return (int) Math.min(content.byteSize(), MAX_LINE_BYTES);
  }

  private long findLineEnd() {
    long end = position;
    while (end < content.byteSize() && readByte(end) != '\n' && readByte(end) != '\r') {
      end++;
    }
    return end;
  }

  private boolean isBlankUntil(long end) {
    for (long offset = position; offset < end; offset++) {
      if (readByte(offset) != ' ' && readByte(offset) != '\t') {
        return false;
      }
    }
    return true;
  }

  private byte readByte(long offset) {
    return content.get(ValueLayout.JAVA_BYTE, offset);
  }
}
