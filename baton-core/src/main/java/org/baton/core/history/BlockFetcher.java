package org.baton.core.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.node.ArchivedBlocks;
import org.baton.core.text.PlainTextLogger;

/** Extracts the blocks of fetched entries, for a node that has yet to execute their slots. */
record BlockFetcher(
    HistoryReader reader,
    LongSupplier generation,
    Executor protocolExecutor,
    Executor backgroundExecutor)
    implements ArchivedBlocks {
  @Override
  public void fetchBlocksAfter(ArchivePosition position, Consumer<Batch> onFetched) {
    Consumer<EntryBatch> onEntries =
        entries ->
            backgroundExecutor.execute(
                () -> {
                  Batch batch = readBlocks(position, entries);
                  protocolExecutor.execute(() -> onFetched.accept(batch));
                });
    Runnable onUnavailable = () -> onFetched.accept(new Batch(position, List.of()));
    protocolExecutor.execute(
        () ->
            reader.fetchEntries(
                generation.getAsLong(), position, Long.MAX_VALUE, onEntries, onUnavailable));
  }

  private static Batch readBlocks(ArchivePosition position, EntryBatch entries) {
    List<ByteBuffer> blocks = new ArrayList<>();
    try (entries) {
      while (entries.hasNext()) {
        blocks.addAll(entries.readEntry().blocks());
      }
      return new Batch(entries.getEnd(), blocks);
    } catch (IOException e) {
      PlainTextLogger.getLogger(BlockFetcher.class).warn("cannot read a spool file", e);
      return new Batch(position, List.of());
    }
  }
}
