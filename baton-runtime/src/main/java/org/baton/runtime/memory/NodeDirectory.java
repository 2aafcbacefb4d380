package org.baton.runtime.memory;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadFactory;
import org.baton.core.memory.InProcessNode;
import org.baton.core.memory.NodeMemory;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/** One member's access to the files of the nodes on its host. Thread-safe. */
public final class NodeDirectory implements AutoCloseable {
  private static final Logger LOG = PlainTextLogger.getLogger(NodeDirectory.class);
  private static final String PREFIX = "baton-node-";

  private final Optional<Path> directory;
  private final long memberId;
  private final ThreadFactory threadFactory;
  private final List<NodeMemory> attachments = new ArrayList<>();
  private boolean closed;

  /** Without a {@code directory}, the member's node is private. */
  public NodeDirectory(Optional<Path> directory, long memberId, ThreadFactory threadFactory) {
    this.directory = directory.filter(_ -> Linux.IS_AVAILABLE);
    this.memberId = memberId;
    this.threadFactory = threadFactory;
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
        MappedRegion region = new MappedRegion(NodeFile.create(getPath(memberId)), threadFactory);
        return register(NodeMemory.attach(region, memberId, memberId));
      } catch (IOException e) {
        LOG.warn(
            "cannot share memory in {}, so this member uses the network by itself: {}",
            directory.get(),
            e.toString());
      }
    }
    return register(InProcessNode.attachPrivately(memberId));
  }

  /** See {@link org.baton.core.platform.Platform#attachNodeMemory}. */
  public Optional<NodeMemory> attachToNode(long nodeId) {
    if (directory.isPresent()) {
      try {
        MappedRegion region = new MappedRegion(NodeFile.open(getPath(nodeId)), threadFactory);
        if (NodeMemory.isAttachable(region)) {
          return Optional.of(register(NodeMemory.attach(region, nodeId, memberId)));
        }
        region.close();
      } catch (IOException e) {
        LOG.info("cannot attach to {}: {}", getPath(nodeId), e.toString());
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
