package org.baton.runtime.memory;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadFactory;
import org.baton.core.memory.InProcessNode;
import org.baton.core.memory.NodeMemory;
import org.baton.core.platform.Release;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/** One member's access to the files of the nodes on its host. Thread-safe. */
public final class NodeDirectory implements AutoCloseable {
  private static final Logger LOG = PlainTextLogger.getLogger(NodeDirectory.class);
  private static final String PREFIX = "baton-node-";

  /**
   * Covers the file's layout and the log's records. Members with different versions do not share.
   */
  private static final int FORMAT_VERSION = 9;

  /** A container's default of 64 MiB would hold less than a second of a loaded group's messages. */
  private static final long MIN_FILE_SYSTEM_BYTES = 256 << 20;

  private static final Path CLOCK_OFFSETS = Path.of("/proc/self/timens_offsets");

  private final Optional<Path> directory;
  private final long maxLogBytes;
  private final long memberId;
  private final ThreadFactory threadFactory;
  private final DeliveryThread deliveryThread;
  private final List<NodeMemory> attachments = new ArrayList<>();
  private boolean closed;

  /** Without a {@code directory}, the member's node is private. */
  public NodeDirectory(
      Optional<Path> directory,
      long maxLogBytes,
      long memberId,
      ThreadFactory threadFactory,
      DeliveryThread deliveryThread) {
    this.directory = directory.filter(_ -> Linux.IS_AVAILABLE);
    this.maxLogBytes = maxLogBytes;
    this.memberId = memberId;
    this.threadFactory = threadFactory;
    this.deliveryThread = deliveryThread;
  }

  /**
   * Returns a {@link org.baton.api.Peer#sharedMemoryId}. It is equal for the members of one
   * release, group, host and user that see the same directory and the same monotonic clock.
   */
  public static long computeSharedMemoryId(Path directory, String group, String host) {
    try {
      if (!Linux.IS_AVAILABLE) {
        throw new IOException("shared memory requires Linux on x86-64 or AArch64");
      }
      Object fileKey = Files.readAttributes(directory, BasicFileAttributes.class).fileKey();
      if (!Files.isWritable(directory)
          || directory.toFile().getTotalSpace() < MIN_FILE_SYSTEM_BYTES) {
        throw new IOException(
            "it is read-only, or smaller than " + (MIN_FILE_SYSTEM_BYTES >> 20) + " MiB");
      }
      List<Object> identity =
          List.of(
              FORMAT_VERSION,
              Release.CURRENT,
              group,
              host,
              NodeFile.getUserId(),
              Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")),
              Files.exists(CLOCK_OFFSETS) ? Files.readAllLines(CLOCK_OFFSETS) : List.of(),
              fileKey);
      return UUID.nameUUIDFromBytes(identity.toString().getBytes(UTF_8)).getMostSignificantBits();
    } catch (IOException e) {
      logPrivateNode(directory, e);
      return 0;
    }
  }

  /** Deletes this user's files in {@code directory} that no running member uses. */
  public static void deleteAbandoned(Path directory) throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, PREFIX + "*")) {
      for (Path path : paths) {
        try {
          NodeFile.deleteIfUnused(path);
        } catch (IOException e) {
          LOG.debug("{} is another user's, or was just deleted", path, e);
        }
      }
    }
  }

  /** See {@link org.baton.core.platform.Platform#createNodeMemory}. */
  public NodeMemory createNode() {
    if (directory.isPresent()) {
      try {
        deleteAbandoned(directory.get());
        MappedRegion region =
            new MappedRegion(
                NodeFile.create(getPath(memberId)), maxLogBytes, threadFactory, deliveryThread);
        return register(NodeMemory.attach(region, memberId, memberId));
      } catch (IOException e) {
        logPrivateNode(directory.get(), e);
      }
    }
    return register(InProcessNode.attachPrivately(memberId, new PrivateSpoolStorage()));
  }

  /** See {@link org.baton.core.platform.Platform#attachNodeMemory}. */
  public Optional<NodeMemory> attachToNode(long nodeId) {
    if (directory.isPresent()) {
      try {
        MappedRegion region =
            new MappedRegion(
                NodeFile.open(getPath(nodeId)), maxLogBytes, threadFactory, deliveryThread);
        if (NodeMemory.isAttachable(region)) {
          return Optional.of(register(NodeMemory.attach(region, nodeId, memberId)));
        }
        region.close();
      } catch (IOException e) {
        LOG.info(
            "cannot attach to {}, so this member creates another node: {}",
            getPath(nodeId),
            e.toString());
      }
    }
    return Optional.empty();
  }

  /** Closes every attachment, later ones too. */
  @Override
  public synchronized void close() {
    closed = true;
    attachments.forEach(NodeMemory::close);
  }

  private static void logPrivateNode(Path directory, IOException cause) {
    LOG.warn(
        "cannot share memory in {}, so this member is a node by itself: {}",
        directory,
        cause.toString());
  }

  private synchronized NodeMemory register(NodeMemory memory) {
    attachments.add(memory);
    if (closed) {
      memory.close();
    }
    return memory;
  }

  private Path getPath(long nodeId) {
    return directory.orElseThrow().resolve(PREFIX + Long.toHexString(nodeId));
  }
}
