package org.baton.core.member.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.baton.api.Peer;
import org.baton.core.state.PendingSwap;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * The jars that this member holds or is fetching, by hash.
 *
 * <p>The jar of a pending swap flows down a tree that is rooted at its initiator, and each member
 * relays chunks as they arrive. A member whose parent fails, and a joiner, fetch from any voter.
 */
final class JarStore implements ChunkTransfer.Owner {
  static final long FETCH_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);

  /** A parent refuses until it has executed the slot that starts the swap. */
  private static final int MAX_PARENT_REFUSALS = 10;

  private static final class Jar {
    final Content content;
    int parentRefusals;
    int fallbackCount;
    int stallCount;
    int storedPrefix;
    long progressNanos;
    long attemptNanos;
    boolean awaitsRetry;

    Jar(Content content, long nowNanos) {
      this.content = content;
      this.progressNanos = nowNanos;
    }
  }

  private final Peer self;
  private final ChunkTransfer transfer;
  private final Clock clock;
  private final Randomness randomness;
  private final Timer retryTimer;
  private final BiConsumer<String, Content> onSettled;
  private final Map<String, Jar> jars = new TreeMap<>();
  private @Nullable Roster roster;
  private Optional<PendingSwap> pendingSwap = Optional.empty();

  /**
   * {@code onSettled} receives the hash and the content of a jar that is complete or has failed.
   */
  JarStore(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      BiConsumer<String, Content> onSettled) {
    this.self = local.self();
    this.onSettled = onSettled;
    transfer = new ChunkTransfer(context, local, protocolExecutor, this);
    clock = context.require(Clock.SERVICE);
    randomness = context.require(Randomness.SERVICE);
    retryTimer = new Timer(context, this::retryFetches);
  }

  void setGroup(Roster newRoster, Optional<PendingSwap> newPendingSwap) {
    roster = newRoster;
    pendingSwap = newPendingSwap;
  }

  /** Stores a jar of the local application or archive. */
  void addJar(String hash, Content.Producer producer) {
    Jar jar = jars.computeIfAbsent(hash, this::createJar);
    if (!jar.content.isComplete()) {
      jar.awaitsRetry = false;
      transfer.cancelDownload(jar.content);
      jar.content.produce(producer);
    }
  }

  /** Returns a jar's content, and starts to fetch it if it is absent. */
  Content fetchJar(String hash) {
    Jar jar = jars.get(hash);
    if (jar == null) {
      jar = createJar(hash);
      jars.put(hash, jar);
      startDownload(hash, jar);
    }
    return jar.content;
  }

  void retainOnly(Set<String> hashes) {
    for (Map.Entry<String, Jar> entry : new TreeMap<>(jars).entrySet()) {
      if (!hashes.contains(entry.getKey())) {
        entry.getValue().content.fail("the jar is no longer retained");
      }
    }
  }

  void close() {
    transfer.close();
    jars.clear();
  }

  @Nullable Content findJar(String hash) {
    Jar jar = jars.get(hash);
    return jar == null ? null : jar.content;
  }

  @Override
  public @Nullable Content findContent(Peer receiver, ContentKey key) {
    return key instanceof ContentKey.Jar(String hash) ? findJar(hash) : null;
  }

  @Override
  public void onSettled(Content content) {
    String hash = ((ContentKey.Jar) content.getKey()).hash();
    if (!content.isComplete()) {
      jars.remove(hash);
    }
    onSettled.accept(hash, content);
  }

  private Jar createJar(String hash) {
    return new Jar(transfer.createContent(new ContentKey.Jar(hash)), clock.getNanos());
  }

  private void startDownload(String hash, Jar jar) {
    Peer source = roster == null ? null : selectSource(hash, jar, roster);
    if (source == null) {
      jar.content.fail("no member can supply jar " + hash + ": there is no other voter");
      return;
    }
    // On a slow link, every source needs longer than the first timeout for one chunk.
    long stallTimeoutNanos =
        Backoff.computeDelayNanos(
            TimingConfig.DEFAULT.getGracePeriodNanos(),
            jar.progressNanos + FETCH_TIMEOUT_NANOS - clock.getNanos(),
            jar.stallCount);
    jar.attemptNanos = clock.getNanos();
    transfer.startDownload(
        jar.content,
        source,
        new Download.Limits(stallTimeoutNanos),
        (failure, reason) -> onDownloadFailed(hash, jar, failure, reason));
  }

  private void onDownloadFailed(String hash, Jar jar, Download.Failure failure, String reason) {
    if (jar.content.getStoredPrefix() > jar.storedPrefix) {
      jar.storedPrefix = jar.content.getStoredPrefix();
      jar.progressNanos = clock.getNanos();
    } else if (failure == Download.Failure.UNREACHABLE && findSwap(hash).isEmpty()) {
      // No swap waits for the result, and the source may well have the jar.
      jar.progressNanos += clock.getNanos() - jar.attemptNanos;
    }
    if (clock.getNanos() - jar.progressNanos >= FETCH_TIMEOUT_NANOS) {
      jar.content.fail(
          "no member supplied jar %s within %s s; the last request went to %s"
              .formatted(hash, NANOSECONDS.toSeconds(FETCH_TIMEOUT_NANOS), reason));
      return;
    }
    jar.stallCount += failure == Download.Failure.STALLED ? 1 : 0;
    jar.parentRefusals += failure == Download.Failure.REFUSED ? 1 : MAX_PARENT_REFUSALS;
    jar.awaitsRetry = true;
    retryTimer.scheduleIfIdle(RETRY_DELAY_NANOS);
  }

  private void retryFetches() {
    new TreeMap<>(jars)
        .forEach(
            (hash, jar) -> {
              if (jar.awaitsRetry && !jar.content.isComplete()) {
                jar.awaitsRetry = false;
                startDownload(hash, jar);
              }
            });
  }

  private Optional<PendingSwap> findSwap(String hash) {
    return pendingSwap.filter(
        swap -> swap.modules().stream().anyMatch(it -> it.listArtifactHashes().contains(hash)));
  }

  /** Tries the parent, and then alternates between a random voter and the initiator. */
  private @Nullable Peer selectSource(String hash, Jar jar, Roster current) {
    Peer initiator =
        findSwap(hash)
            .map(swap -> current.findMember(swap.proposal().initiatorId()))
            .filter(member -> !member.equals(self))
            .orElse(null);
    if (initiator != null && jar.parentRefusals < MAX_PARENT_REFUSALS) {
      return PreparationOrder.findParent(current, initiator);
    }
    if (initiator != null && jar.fallbackCount++ % 2 == 1) {
      return initiator;
    }
    List<Peer> others = current.getVoters().stream().filter(it -> !it.equals(self)).toList();
    return others.isEmpty() ? null : others.get((int) randomness.nextLong(others.size()));
  }
}
