package org.baton.core.member.archive;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.Callable;
import org.baton.api.Artifact;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to write a jar to an archive. The disk thread runs it, and any thread reads its
 * result.
 */
final class JarWrite {
  @FunctionalInterface
  interface Writer {
    /**
     * Throws unless the jar is already stored, or {@code spareBytes} can remain free beside it.
     * Returns false, and writes nothing, if the jar is not accepted and would displace history. To
     * free space, it may delete the jars that are not in {@code usedHashes}.
     */
    boolean writeJar(Artifact jar, boolean isAccepted, long spareBytes, Set<String> usedHashes)
        throws IOException;
  }

  private final Callable<Artifact> source;
  private final boolean isAccepted;
  private final long spareBytes;
  private final Set<String> usedHashes;
  private volatile boolean isSynced;
  private volatile boolean isDeferred;
  private volatile @Nullable String failure;

  /** {@code isAccepted} is false for the jar of a pending swap, which the archive may refuse. */
  JarWrite(Callable<Artifact> source, boolean isAccepted, long spareBytes, Set<String> usedHashes) {
    this.source = source;
    this.isAccepted = isAccepted;
    this.spareBytes = spareBytes;
    this.usedHashes = usedHashes;
  }

  /** Throws if the disk cannot take an accepted jar. */
  void writeTo(Writer writer) throws IOException {
    Artifact jar;
    try {
      jar = source.call();
    } catch (Exception e) {
      // The group may have dropped the jar since it was queued.
      failure = e.toString();
      return;
    }
    try {
      isSynced = writer.writeJar(jar, isAccepted, isAccepted ? 0 : spareBytes, usedHashes);
      isDeferred = !isSynced;
    } catch (IOException e) {
      failure = String.valueOf(e.getMessage());
      if (isAccepted) {
        throw e;
      }
    }
  }

  boolean isAccepted() {
    return isAccepted;
  }

  /** Tells whether the jar fits, but is to be written only once its swap is committed. */
  boolean isDeferred() {
    return isDeferred;
  }

  boolean isSynced() {
    return isSynced;
  }

  @Nullable String getFailure() {
    return failure;
  }
}
