package org.baton.core.member.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.api.Termination;
import org.baton.core.member.join.FoundingSettings;
import org.baton.core.member.join.JoinClient;
import org.baton.core.member.join.StartMode;
import org.baton.core.member.service.OwnNode;
import org.baton.core.platform.Release;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.SenderNames;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.Lineage;
import org.baton.core.state.SoleVoters;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.segment.DiskQueue;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * The ways in which a member enters its first epoch: it founds a group, joins one, or restarts one.
 */
public final class Startup {
  private static final Logger LOG = PlainTextLogger.getLogger(Startup.class);
  private static final long DELETION_RETRY_NANOS = SECONDS.toNanos(3);

  private final LocalMember local;
  private final Executor protocolExecutor;
  private final ReplayPort application;
  private final JoinClient joinClient;
  private final Consumer<Termination> terminator;

  private final ReplayObserver replayObserver;
  private final OwnNode node;
  private final DiskQueue diskQueue;
  private final DirectoryReader directoryReader;
  private final DiskWatchdog deletionWatchdog;
  private final Timer deletionRetryTimer;
  private Runnable onDirectoryUnusable = () -> {};
  private Runnable deleteGeneration = () -> {};
  private boolean hasDeletionFailed;
  private boolean awaitingGroup;
  private boolean directoryBusy;
  private boolean knowsOfGroup;
  private Optional<Restart> replayedRestart = Optional.empty();
  private volatile @Nullable String abandonmentReason;

  public Startup(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      ReplayPort application,
      JoinClient joinClient,
      Consumer<Termination> terminator,
      ReplayObserver replayObserver) {
    this.local = local;
    this.protocolExecutor = protocolExecutor;
    this.application = application;
    this.joinClient = joinClient;
    this.terminator = terminator;

    this.replayObserver = replayObserver;
    this.directoryReader =
        new DirectoryReader(context, local, protocolExecutor, joinClient::grantAuthorization);
    this.diskQueue =
        new DiskQueue(local.platform(), context.require(Clock.SERVICE), protocolExecutor);
    this.deletionWatchdog =
        new DiskWatchdog(context, local, "deleting its unused forced generation");
    this.deletionRetryTimer = new Timer(context, () -> deleteGeneration.run());
    this.node = context.require(OwnNode.SERVICE);
  }

  /**
   * With a used data directory, even a founder joins. {@code onUnusable} runs if a deletion fails
   * while {@link #isDirectoryBusy}, and may precede {@code onDirectoryRead}.
   */
  void start(StartMode mode, Consumer<DirectoryContents> onDirectoryRead, Runnable onUnusable) {
    if (local.platform().getDisk().isEmpty()) {
      startAfresh(mode);
      return;
    }
    directoryBusy = true;
    onDirectoryUnusable = onUnusable;
    directoryReader.readContents(
        contents -> {
          directoryBusy = false;
          onDirectoryRead.accept(contents);
          if (contents.used() || knowsOfGroup) {
            awaitGroup(contents.record().stream().mapToLong(it -> it.view().groupId()).findFirst());
          } else {
            startAfresh(mode);
          }
        },
        cause -> {
          if (cause instanceof UndeletedGenerationException undeleted) {
            abandonForcedRestart(
                undeleted.getGeneration(),
                undeleted.getInventory(),
                String.valueOf(cause.getMessage()));
          } else {
            onDirectoryFailed(cause);
          }
        });
  }

  /**
   * True during the first read, and from {@link #abandonForcedRestart} on. This member then has no
   * valid record, and must not write one or enter a group.
   */
  boolean isDirectoryBusy() {
    return directoryBusy;
  }

  /** Applies for admission without a timeout, and never founds a group. Idempotent. */
  void awaitGroup(OptionalLong groupId) {
    knowsOfGroup = true;
    if (!awaitingGroup && !directoryBusy) {
      awaitingGroup = true;
      joinClient.joinFromUsedDirectory(groupId);
    }
  }

  /** Runs {@code replay}, and then enters the provisional generation. */
  void restartGroup(ArchiveReplay replay, Restart restart, ViewRecord fenced) {
    LOG.info("{} restarts the group from its archive: {}", local.self(), restart);
    joinClient.stopApplying();
    replayedRestart = Optional.of(restart);
    replay.setObserver(replayObserver);
    replay.setRelease(local.platform().getRelease());
    application.replay(
        target -> {
          try {
            return replay.replayTo(target);
          } catch (StaleInventoryException e) {
            abandonReplay(String.valueOf(e.getMessage()));
          } catch (IOException e) {
            // The next restart may have deleted the spooled files of an abandoned replay.
            if (abandonmentReason == null) {
              throw e;
            }
          }
          return 0;
        },
        () -> protocolExecutor.execute(() -> enterGeneration(replay, restart, fenced)));
  }

  /** Returns the restart for which this member has begun to replay the archive. */
  Optional<Restart> getReplayedRestart() {
    return replayedRestart;
  }

  /**
   * Makes this member rejoin when the replay ends, instead of entering its generation. Thread-safe.
   */
  void abandonReplay(String reason) {
    abandonmentReason = reason;
  }

  boolean isReplayAbandoned() {
    return abandonmentReason != null;
  }

  private void enterGeneration(ArchiveReplay replay, Restart restart, ViewRecord fenced) {
    String reason = abandonmentReason;
    if (reason != null) {
      terminateToRejoin(reason);
      return;
    }
    FoundingSettings settings = FoundingSettings.readFrom(local.config());
    EpochStart start =
        replay.createEpochStart(
            local.self(),
            restart,
            fenced,
            settings.findArchiveSize().filter(_ -> restart.forced()));
    local
        .platform()
        .getRelease()
        .findConflict(start.state().getLevel())
        .or(() -> settings.findConflict(start.state()))
        .map(conflict -> new Termination(Termination.Cause.FAILED, conflict))
        .ifPresentOrElse(terminator, () -> node.enter(start));
  }

  /** Returns false, and terminates this member, if its application does not suit the group. */
  boolean verifyHasState(boolean groupHasState) {
    if (groupHasState != local.hasState()) {
      terminator.accept(
          new Termination(
              Termination.Cause.FAILED, LocalMember.describeStateMismatch(groupHasState)));
    }
    return groupHasState == local.hasState();
  }

  /** Returns false, and terminates this member, if {@code source} has been at an unknown level. */
  boolean verifyLevel(Peer source, int level) {
    Release release = local.platform().getRelease();
    if (level > release.maxLevel()) {
      String reason = "refused by " + source + ": " + release.findConflict(level).orElseThrow();
      terminator.accept(new Termination(Termination.Cause.FAILED, reason));
    }
    return level <= release.maxLevel();
  }

  /** Deletes the archives of an unused forced restart, so that the next start reverts it. */
  void abandonForcedRestart(long generation, Inventory inventory, String reason) {
    joinClient.stopApplying();
    directoryBusy = true;
    deleteGeneration = () -> startDeletion(generation, inventory, reason);
    deleteGeneration.run();
  }

  private void startDeletion(long generation, Inventory inventory, String reason) {
    DiskWatchdog.Task task = deletionWatchdog.startTask();
    DataDirectory directory =
        new DataDirectory(local.platform().getDisk().orElseThrow(), task::recordProgress);
    diskQueue.run(
        () -> {
          try (task) {
            // A failed attempt may have left an unsynced deletion, which must precede the next.
            directory.syncDirectory();
            directory.deleteGeneration(generation, inventory);
          }
          return reason;
        },
        this::terminateToRejoin,
        this::onDeletionFailed);
  }

  /** A restart may need this member's answer, so only a mistake in the setup terminates it. */
  private void onDeletionFailed(Throwable cause) {
    if (!(cause instanceof IOException) || cause instanceof AccessDeniedException) {
      onDirectoryFailed(cause);
      return;
    }
    if (!hasDeletionFailed) {
      hasDeletionFailed = true;
      LOG.error(
          "{} answers a restart without its data directory, and joins only once it has deleted its unused forced generation: {}",
          local.self(),
          cause.toString());
      onDirectoryUnusable.run();
    }
    deletionRetryTimer.schedule(DELETION_RETRY_NANOS);
  }

  void terminateToRejoin(String detail) {
    terminator.accept(new Termination(Termination.Cause.RESTARTED, detail));
  }

  private void onDirectoryFailed(Throwable cause) {
    String reason = cause instanceof IOException ? cause.getMessage() : cause.toString();
    String detail =
        "cannot use the data directory " + local.platform().getDisk().orElseThrow() + ": " + reason;
    terminator.accept(new Termination(Termination.Cause.FAILED, detail));
  }

  private void startAfresh(StartMode mode) {
    if (mode == StartMode.JOIN) {
      joinClient.join();
    } else {
      joinClient.joinOrFound(this::foundGroup);
    }
  }

  private void foundGroup() {
    application.skipRestore();
    Peer self = local.self();
    Release release = local.platform().getRelease();
    EpochStart start = EpochStart.found(GroupState.found(self, release, local.config().modules()));
    if (local.platform().getDisk().isPresent()) {
      ViewRecord record =
          new ViewRecord(
              self.id(),
              new ViewRecord.Version(1, 1),
              1,
              List.of(),
              List.of(),
              List.of(),
              Lineage.createFirst(self.id()),
              SoleVoters.NONE);
      Durability durability =
          Durability.createProvisional(local.config().archiveMembers(), Optional.empty(), record);
      start =
          EpochStart.startGeneration(
              start.state().startGeneration(self, release, List.of(), durability),
              Optional.empty(),
              0,
              SenderNames.NONE);
    }
    node.enter(start);
  }
}
