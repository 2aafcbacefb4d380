package org.baton.core.member.history;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.ArchiveReader.Entry;
import org.baton.core.storage.segment.FileCopy;

/** One or more consecutive entries of an archive, which one thread at a time reads from a spool. */
public final class EntryBatch implements Closeable {
  private final DataInputStream input;
  private final ArchivePosition end;
  private final int formatVersion;
  private ArchivePosition position;

  private EntryBatch(InputStream spooled) throws IOException {
    input = new DataInputStream(spooled);
    position = ArchivePosition.readFrom(input);
    end = ArchivePosition.readFrom(input);
    formatVersion = input.readInt();
  }

  /**
   * Reads only the header, which does not block. Throws unless the entries follow {@code position}.
   */
  static EntryBatch open(InputStream spooled, ArchivePosition position) throws IOException {
    EntryBatch batch = new EntryBatch(spooled);
    ArchivePosition start = batch.position;
    if (start.isAfter(position) || start.lastIndex() != position.lastIndex()) {
      throw new IOException("the entries follow " + start + ", not " + position);
    }
    return batch;
  }

  static long countBytes(Entry entry) {
    return entry.payload().remaining()
        + entry.blocks().stream().mapToLong(it -> it.remaining()).sum();
  }

  /** Writes the whole reply to a {@link HistoryRequest}. */
  static void writeReply(List<Entry> entries, DataOutputStream output) throws IOException {
    output.writeBoolean(true);
    entries.getFirst().previous().writeTo(output);
    entries.getLast().position().writeTo(output);
    output.writeInt(entries.getFirst().formatVersion());
    for (Entry entry : entries) {
      FileCopy.writeEntry(output, entry);
    }
  }

  public ArchivePosition getEnd() {
    return end;
  }

  public boolean hasNext() {
    return end.isAfter(position);
  }

  /** Blocks. */
  public Entry readEntry() throws IOException {
    Entry entry = FileCopy.readEntry(input, position, formatVersion);
    position = entry.position();
    return entry;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
