package org.baton.core.archive.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.baton.api.Artifact;
import org.baton.api.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * The files of a data directory. Every method blocks. The view record, the jars, a segment and a
 * snapshot may be written at the same time. Damage is reported as a {@link CorruptFileException}.
 */
public interface ArchiveStore {
  /** Deletes the remains of interrupted writes. Called before any other method. */
  void deleteTemporaryFiles() throws IOException;

  Optional<byte[]> readViewRecord() throws IOException;

  /** Replaces the record atomically, and durably. */
  void writeViewRecord(byte[] record) throws IOException;

  /** Returns the numbers of the segments, in ascending order. */
  List<Long> listSegments() throws IOException;

  /** Creates an empty segment. It is durable with its first sync. */
  SegmentWriter createSegment(long number) throws IOException;

  SegmentReader openSegment(long number) throws IOException;

  /** Deletes a segment and its snapshot durably, the snapshot first. */
  void deleteSegment(long number) throws IOException;

  /** Returns the numbers of the segments that have a snapshot, in ascending order. */
  List<Long> listSnapshots() throws IOException;

  /** Writes the snapshot of a segment atomically, and durably. Returns its size in bytes. */
  long writeSnapshot(long number, Snapshot snapshot) throws IOException;

  /** The stream returns only verified bytes, and ends only where the snapshot did. */
  InputStream openSnapshot(long number) throws IOException;

  /** Returns the hashes of the jars, in ascending order. */
  List<String> listJars() throws IOException;

  /** Writes a jar atomically, and durably. */
  void writeJar(Artifact jar) throws IOException;

  Artifact readJar(String hash) throws IOException;

  void deleteJar(String hash) throws IOException;

  /** Appends to a segment. After any failure it must only be closed. */
  interface SegmentWriter extends Closeable {
    /** Appends {@code entries}, and syncs them. */
    void commit(List<byte[]> entries) throws IOException;
  }

  /** Reads the entries of a segment in order. */
  interface SegmentReader extends Closeable {
    /** Returns null at the end, which may be the torn tail of a commit that never returned. */
    byte @Nullable [] readEntry() throws IOException;
  }
}
