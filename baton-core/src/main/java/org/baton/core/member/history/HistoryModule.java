package org.baton.core.member.history;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.baton.api.ArchiveMember;
import org.baton.api.Peer;
import org.baton.core.member.service.OwnNode;
import org.baton.core.member.transfer.FileTransfer;
import org.baton.core.member.transfer.FileTransfer.Priority;
import org.baton.core.state.Durability;
import org.baton.core.state.Generation;
import org.baton.core.state.GroupState;
import org.baton.core.storage.record.HistoryRetention;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.DiskQueue;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Serves this member's archives to others, and fetches what its own application or archive lacks. A
 * memory-only member has no such module.
 */
public final class HistoryModule implements ProtocolModule, OwnNode.Events {
  private static final Logger LOG = PlainTextLogger.getLogger(HistoryModule.class);
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  /** Each upload is one connection, which competes with the live ones for the source's link. */
  private static final int MAX_UPLOAD_COUNT = 2;

  /**
   * A member queues this part of {@code retentionBytes} for its application. A dropped slot crosses
   * the host's link again, so slots are dropped only shortly before an eviction.
   */
  private static final int RETENTION_DIVISOR = 2;

  private final LocalMember local;
  private final OwnNode node;
  private final CatchUpPort backlog;
  private final HistoryRetention retention;
  private final FileTransfer<HistoryRequest> transfer;
  private final HistoryClient catchUpClient;
  private final HistoryClient backfillClient;
  private final HistoryClient proxyClient;
  private final HistoryClient upstreamClient;
  private final HistoryReader reader;
  private final Backfill backfill;
  private final DiskQueue trimQueue;
  private final Timer trimTimer;
  private final Timer retryTimer;
  private final Counters.Counter fetchedMessages;
  private List<Peer> sources = List.of();
  private @Nullable Roster roster;
  private Generation generation = new Generation(0, 0);
  private boolean isArchiving = true;
  private boolean isTrimming;
  private boolean isFetching;

  public HistoryModule(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      CatchUpPort backlog,
      HistoryRetention retention) {
    this.local = local;
    this.backlog = backlog;
    Clock clock = context.require(Clock.SERVICE);
    node = context.require(OwnNode.SERVICE);
    this.retention = retention;
    var exporter =
        new HistoryExporter(
            local.platform().getDisk().orElseThrow(),
            local.config().compression(),
            local.platform()::getEpochSeconds,
            retention::getAgeSeconds);
    transfer =
        new FileTransfer<>(
            context,
            local,
            protocolExecutor,
            HistoryRequest.class,
            MAX_UPLOAD_COUNT,
            exporter::prepareExport);
    catchUpClient = new HistoryClient(clock, transfer, Priority.FOREGROUND);
    backfillClient = new HistoryClient(clock, transfer, Priority.BACKGROUND);
    proxyClient = new HistoryClient(clock, transfer, Priority.FOREGROUND);
    upstreamClient = new HistoryClient(clock, transfer, Priority.FOREGROUND);
    reader = new HistoryReader(catchUpClient);
    var proxy =
        new HistoryProxy(
            context, local.platform(), protocolExecutor, new HistoryReader(upstreamClient));
    transfer.setProxy(
        request ->
            request instanceof HistoryRequest.ProxiedEntries range
                ? Optional.of(proxy.requestEntries(range))
                : Optional.empty());
    backfill =
        new Backfill(context, local, protocolExecutor, retention, backfillClient, this::isSynced);
    trimQueue = new DiskQueue(local.platform(), clock, protocolExecutor);
    trimTimer = new Timer(context, this::trimFormerHistory);
    retryTimer = new Timer(context, this::continueFetching);
    fetchedMessages = local.counters().register("history_messages_fetched");
    backlog.limitMemory(
        local.config().retentionBytes() / RETENTION_DIVISOR,
        () -> protocolExecutor.execute(this::fetchDroppedSlots));
    context.subscribe(OwnNode.SERVICE, this);
  }

  /** Deletes the spooled files. Called when the member terminates. */
  public void close() {
    backlog.discardBatches();
    transfer.close();
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    roster = newRoster;
    proxyClient.removeSources(it -> newRoster.findMember(it.id()) == null);
    Durability durability = state.durability().orElse(null);
    if (durability == null) {
      return;
    }
    generation = durability.identifyGeneration();
    List<Peer> latest = listSources(durability, newRoster);
    if (!latest.equals(sources)) {
      sources = latest;
      catchUpClient.setSources(sources);
      upstreamClient.setSources(sources);
      backfillClient.setSources(sources.stream().filter(it -> !it.equals(local.self())).toList());
    }
    boolean wasArchiving = isArchiving;
    isArchiving = state.isArchiving(local.self().id());
    backfill.setArchiving(durability, isArchiving);
    if (wasArchiving && !isTrimming) {
      trimFormerHistory();
    }
  }

  /** Lists the current archives before the former ones, and spreads the readers over them. */
  private List<Peer> listSources(Durability durability, Roster roster) {
    Set<Long> archivingIds = durability.collectArchivingIds();
    Set<String> formerAddresses =
        durability.record().formerArchiveMembers().stream()
            .map(Peer::address)
            .collect(Collectors.toSet());
    return roster.getMembers().stream()
        .filter(it -> archivingIds.contains(it.id()) || formerAddresses.contains(it.address()))
        .sorted(
            Comparator.comparing((Peer it) -> !archivingIds.contains(it.id()))
                .thenComparing(it -> !it.host().equals(local.self().host()))
                .thenComparingLong(it -> it.id() ^ local.self().id()))
        .toList();
  }

  private boolean isSynced() {
    return node.getStatus().archiveMembers().stream()
        .anyMatch(
            it -> it.member().equals(local.self()) && it.state() == ArchiveMember.State.SYNCED);
  }

  private void fetchDroppedSlots() {
    CatchUpPort.Gap gap = isFetching ? null : backlog.findGap().orElse(null);
    if (gap == null) {
      return;
    }
    isFetching = true;
    Optional<Peer> proxy = findProxy();
    if (proxy.isEmpty()) {
      fetchFromArchives(gap);
      return;
    }
    proxyClient.setSources(List.of(proxy.get()));
    proxyClient.sendRequest(
        new HistoryRequest.ProxiedEntries(generation, gap.position(), gap.lastSlot()),
        (reply, _) -> addBatch(gap, EntryBatch.open(reply, gap.position())),
        () -> {
          reader.resetBatchSize();
          fetchFromArchives(gap);
        });
  }

  /** The first of a node's laggards fetches for all, unless their host has an archive. */
  private Optional<Peer> findProxy() {
    List<Long> laggardIds = node.getStatus().laggardIds();
    return roster == null
            || laggardIds.size() < 2
            || sources.stream().limit(1).anyMatch(it -> it.host().equals(local.self().host()))
        ? Optional.empty()
        : Optional.ofNullable(roster.findMember(laggardIds.getFirst()));
  }

  private void fetchFromArchives(CatchUpPort.Gap gap) {
    reader.fetchEntries(
        generation,
        gap.position(),
        gap.lastSlot(),
        batch -> addBatch(gap, batch),
        () -> retryTimer.schedule(TIMING.getResponseTimeoutNanos()));
  }

  private void addBatch(CatchUpPort.Gap gap, EntryBatch batch) {
    fetchedMessages.add(batch.getEnd().lastIndex() - gap.position().lastIndex());
    backlog.addBatch(batch);
    // The client has yet to end this request, and new sources would make it start again.
    retryTimer.schedule(0);
  }

  private void continueFetching() {
    isFetching = false;
    fetchDroppedSlots();
  }

  /** While this member archives, its archiver trims the history. */
  private void trimFormerHistory() {
    isTrimming = !isArchiving;
    if (isTrimming) {
      trimQueue.run(
          () -> {
            // Former archives become history later.
            boolean hasArchives =
                !Archive.listAll(local.platform().getDisk().orElseThrow()).isEmpty();
            return retention.trimHistory(0) > 0 || hasArchives;
          },
          this::onTrimmed,
          cause -> {
            LOG.warn("{} cannot delete old history: {}", local.self(), cause.toString());
            onTrimmed(true);
          });
    }
  }

  private void onTrimmed(boolean hasHistory) {
    isTrimming = hasHistory;
    if (hasHistory) {
      trimTimer.schedule(TIMING.getProgressTimeoutNanos());
    }
  }
}
