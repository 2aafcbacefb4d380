package org.baton.core.member.history;

import java.io.DataOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.baton.api.ArchiveMember;
import org.baton.api.Checkpoint;
import org.baton.api.Peer;
import org.baton.api.Snapshot;
import org.baton.api.Termination;
import org.baton.core.member.service.OwnNode;
import org.baton.core.member.transfer.ExportBudget;
import org.baton.core.member.transfer.FileTransfer;
import org.baton.core.member.transfer.FileTransfer.Priority;
import org.baton.core.service.MemberReport;
import org.baton.core.state.Durability;
import org.baton.core.state.Generation;
import org.baton.core.state.GroupState;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.record.HistoryRetention;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/** Serves this member's part of the history, and fetches what its application or archive lacks. */
public final class HistoryModule implements ProtocolModule, OwnNode.Events {
  /** Each upload is one connection, which competes with the live ones for the source's link. */
  private static final int MAX_UPLOAD_COUNT = 3;

  /** The most of its own memory that a member takes for the slots that wait for its application. */
  private static final long MAX_BACKLOG_BYTES = 256 << 20;

  /** The parts that only a member with a data directory has. */
  private record DiskParts(HistoryExporter exporter, Backfill backfill, HistoryTrimmer trimmer) {}

  private final LocalMember local;
  private final OwnNode node;

  private final MemoryHistory memoryHistory;
  private final HistoryFeed feed;
  private final FileTransfer<HistoryRequest> transfer;

  private final HistoryClient backfillClient;

  private final EntryWorker worker;
  private final SpoolReader spool;
  private final SpoolWriter spoolWriter;
  private final Clock clock;
  private final List<HistoryReader> readers = new ArrayList<>();
  private final List<HistoryClient> spoolClients = new ArrayList<>();
  private final GapFetcher fetcher;
  private final KeeperBackfill keeperBackfill;

  private final Optional<DiskParts> diskParts;
  private List<Peer> sources = List.of();
  private List<Peer> spoolHolders = List.of();

  /** Null unless this member has entered a group with archives. */
  private @Nullable Generation spoolGeneration;

  private boolean hasEntered;
  private @Nullable CheckpointReplay checkpointReplay;

  public HistoryModule(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      CatchUpPort backlog,
      MemoryHistory memoryHistory,
      SpoolWriter spoolWriter,
      HistoryFeed feed,
      Optional<HistoryRetention> retention,
      Consumer<Termination> terminator) {
    this.local = local;

    this.memoryHistory = memoryHistory;
    this.spoolWriter = spoolWriter;
    this.feed = feed;
    clock = context.require(Clock.SERVICE);
    node = context.require(OwnNode.SERVICE);
    transfer =
        new FileTransfer<>(
            context,
            local,
            protocolExecutor,
            HistoryRequest.class,
            MAX_UPLOAD_COUNT,
            this::prepareExport);

    transfer.setSilenceTimeout(TimingConfig.DEFAULT.toleratedPauseNanos());
    backfillClient = new HistoryClient(clock, transfer, Priority.BACKGROUND);

    worker = new EntryWorker(local.platform(), protocolExecutor);
    spool = new SpoolReader(local, node::getSpool);
    var budget = new ExportBudget(context, local.platform(), protocolExecutor);
    transfer.setExportExecutors(
        request ->
            request instanceof HistoryRequest.Entries
                ? budget.findExecutor()
                : Optional.of(local.platform().getBackgroundExecutor()));
    fetcher =
        new GapFetcher(
            context,
            local,
            backlog,
            this::createGapReader,
            worker,
            spool,
            node::openCache,
            terminator);
    keeperBackfill = new KeeperBackfill(context, memoryHistory, createReader(), worker);
    diskParts = retention.map(it -> createDiskParts(context, protocolExecutor, it));
    diskParts.ifPresent(it -> feed.setDiskStore(it.exporter()));
    backlog.limitMemory(
        this::getMaxBacklogBytes, () -> protocolExecutor.execute(fetcher::fetchNextBatch));
    context.subscribe(OwnNode.SERVICE, this);
  }

  /**
   * Returns a reader that follows the group's archives or keepers, until this member terminates.
   */
  public HistoryReader createReader() {
    var reader =
        new HistoryReader(local, new HistoryClient(clock, transfer, Priority.FOREGROUND), worker);
    reader.setSources(sources);
    readers.add(reader);
    return reader;
  }

  private HistoryReader createGapReader() {
    HistoryReader reader = createReader();
    spoolClients.add(new HistoryClient(clock, transfer, Priority.FOREGROUND));
    reader.setSpools(spool, spoolClients.getLast());
    return reader;
  }

  /** Called at most once, with this module's context, before the member starts. */
  public void replayCheckpoint(
      ModuleContext context,
      Executor protocolExecutor,
      Checkpoint checkpoint,
      CheckpointPort application,
      Consumer<ArchivedSlot> slotObserver,
      Runnable requestSnapshot) {
    var ports =
        new CheckpointReplay.Ports(
            application, feed, createReader(), slotObserver, requestSnapshot);
    checkpointReplay = new CheckpointReplay(context, local, protocolExecutor, checkpoint, ports);
  }

  private DiskParts createDiskParts(
      ModuleContext context, Executor protocolExecutor, HistoryRetention retention) {
    return new DiskParts(
        new HistoryExporter(
            local.platform().getDisk().orElseThrow(),
            local.config().compression(),
            local.platform()::getEpochSeconds,
            retention::getAgeSeconds),
        new Backfill(context, local, protocolExecutor, retention, backfillClient, this::isSynced),
        new HistoryTrimmer(context, local, protocolExecutor, retention));
  }

  /** See {@link MemberReport.Details#hasLostGap}. */
  public boolean hasLostGap() {
    return fetcher.hasLostGap();
  }

  /** See {@link MemberReport.Details#isAwaitingHistory}. */
  public boolean isAwaitingHistory() {
    return fetcher.isAwaitingHistory();
  }

  /** Frees the history in memory, and the spooled files. Called when the member terminates. */
  public void close() {
    worker.close();
    fetcher.close();
    readers.forEach(HistoryReader::discardBatches);
    transfer.close();
    memoryHistory.close();
    spoolWriter.close();
    feed.close();
    Optional.ofNullable(checkpointReplay).ifPresent(CheckpointReplay::close);
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    if (!hasEntered
        && state.durability().isEmpty()
        && state.membership().findNode(local.self().id()).isPresent()) {
      keeperBackfill.recordNodeCreation();
    }
    hasEntered = true;
    // A voter is evicted if it receives nothing, whereas a checkpoint's replay can wait.
    transfer.setUrgentReceivers(reader -> roster.isVoter(reader.id()));
    readers.forEach(it -> it.setState(state));
    List<Peer> latest = HistorySources.listSources(state, local.self());
    if (!latest.equals(sources)) {
      sources = latest;
      readers.forEach(it -> it.setSources(sources));
      backfillClient.setSources(sources.stream().filter(it -> !it.equals(local.self())).toList());
    }
    List<Peer> holders = HistorySources.listSpoolHolders(state, local.self());
    if (!holders.equals(spoolHolders)) {
      spoolHolders = holders;
      spoolClients.forEach(it -> it.setSources(holders));
    }
    spoolGeneration = state.durability().map(Durability::identifyGeneration).orElse(null);
    Durability durability = state.durability().orElse(null);
    keeperBackfill.setLongKeeper(
        durability == null
            && MemoryHistory.selectLongKeeperIds(state.membership()).contains(local.self().id()));
    if (durability != null && diskParts.isPresent()) {
      boolean isArchiving = state.isArchiving(local.self().id());
      fetcher.setGeneration(durability.identifyGeneration());
      diskParts.get().backfill().setArchiving(durability, isArchiving);
      diskParts.get().trimmer().setArchiving(isArchiving);
    }
  }

  private long getMaxBacklogBytes() {
    return Math.min(
        MAX_BACKLOG_BYTES,
        Math.min(local.config().retentionBytes() / 2, local.platform().getMaxHeapBytes() / 4));
  }

  private Snapshot prepareExport(HistoryRequest request) {
    if (request instanceof HistoryRequest.Segment segment && diskParts.isPresent()) {
      return diskParts.get().exporter().prepareSegment(segment);
    }
    HistoryStore store = diskParts.<HistoryStore>map(DiskParts::exporter).orElse(memoryHistory);
    Generation generation = spoolGeneration;
    return output -> {
      var data = new DataOutputStream(output);
      if (!(request instanceof HistoryRequest.Entries entries
          && (store.exportEntries(entries, data)
              || (entries.generation().equals(generation)
                  && (spoolWriter.exportEntries(entries, data)
                      || spool.exportEntries(entries, data)))))) {
        output.write(0);
      }
    };
  }

  private boolean isSynced() {
    return node.getStatus().archiveMembers().stream()
        .anyMatch(
            it -> it.member().equals(local.self()) && it.state() == ArchiveMember.State.SYNCED);
  }
}
