package org.baton.core.assembly;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.member.service.OwnNode;
import org.baton.core.member.swap.SwapPreparer;
import org.baton.core.member.transfer.JarLibrary;
import org.baton.core.platform.ModuleLoader;
import org.baton.core.platform.Platform;
import org.baton.core.state.SwapProposal;
import org.baton.core.system.LocalMember;
import org.jspecify.annotations.Nullable;

/** The swaps that this member's application requested, from the call until the outcome. */
final class SwapRequests {
  /** A request with this expiry cannot start, even if its record leaves the history meanwhile. */
  private static final long EARLIEST_EXPIRY_MILLIS = Long.MIN_VALUE;

  private record Submission(SwapProposal proposal, List<CompletableFuture<SwapRecord>> futures) {}

  private final Peer self;
  private final Platform platform;
  private final Executor protocolExecutor;
  private final SwapPreparer preparer;
  private final OwnNode node;
  private final JarLibrary library;

  /** Confined to the protocol thread. */
  private final Map<String, Submission> submissions = new TreeMap<>();

  private final List<CompletableFuture<SwapRecord>> openFutures = new ArrayList<>();
  private @Nullable RuntimeException terminationError;

  SwapRequests(LocalMember local, Executor protocolExecutor, MemberModules modules) {
    this.self = local.self();
    this.platform = local.platform();
    this.protocolExecutor = protocolExecutor;
    this.preparer = modules.preparer();
    this.node = modules.node();
    this.library = modules.library();
  }

  /** Submits {@code request} once {@code joined} completes. Thread-safe. */
  synchronized void add(
      SwapRequest request, CompletableFuture<?> joined, CompletableFuture<SwapRecord> future) {
    if (terminationError != null) {
      future.completeExceptionally(terminationError);
      return;
    }
    openFutures.add(future);
    var _ = joined.thenRunAsync(() -> authorize(request, future), platform.getBackgroundExecutor());
  }

  private void authorize(SwapRequest request, CompletableFuture<SwapRecord> future) {
    try {
      ModuleLoader.Grant grant =
          platform
              .getModuleLoader()
              .authorize(request)
              .orElse(new ModuleLoader.Grant(self.name(), SwapProposal.UNSIGNED));
      protocolExecutor.execute(() -> submit(request, grant, future));
    } catch (Throwable failure) {
      String reason = JarLibrary.describeFailure(failure);
      protocolExecutor.execute(() -> rejectUnlessKnown(request, reason, future));
    }
  }

  /** A repeated request has its outcome, even if its signature is no longer valid. */
  private void rejectUnlessKnown(
      SwapRequest request, String reason, CompletableFuture<SwapRecord> future) {
    if (submissions.containsKey(request.id()) || preparer.isRecorded(request.id())) {
      submit(request, new ModuleLoader.Grant(self.name(), EARLIEST_EXPIRY_MILLIS), future);
    } else {
      reject(request, self.name(), reason, future);
    }
  }

  private void submit(
      SwapRequest request, ModuleLoader.Grant grant, CompletableFuture<SwapRecord> future) {
    SwapProposal proposal =
        new SwapProposal(
            request.id(),
            request.mode(),
            request.modules(),
            request.authorization(),
            grant.operator(),
            self.id(),
            grant.expiryMillis(),
            request.shadow().toNanos(),
            request.declaredLatency().toNanos(),
            SwapProposal.computeDigests(request.expectedModules()));
    Submission sameId = submissions.get(request.id());
    if (sameId != null) {
      if (sameId.proposal().matchesRequest(request.mode(), request.modules())) {
        sameId.futures().add(future);
      } else {
        complete(future, proposal.rejectReusedId(node.getExecutedPosition().lastIndex()));
      }
      return;
    }
    // The stack answers a known id with its record, for which no jar is needed.
    boolean isKnown = preparer.isRecorded(request.id());
    String reason = isKnown ? null : describeMissingJar(request);
    if (reason != null) {
      reject(request, grant.operator(), reason, future);
      return;
    }
    submissions.put(request.id(), new Submission(proposal, new ArrayList<>(List.of(future))));
    library.pinJars(request);
    preparer.requestSwap(proposal);
  }

  private @Nullable String describeMissingJar(SwapRequest request) {
    for (ModuleSpec spec : request.listParts()) {
      String hash = spec.artifactHash();
      if (spec.hasArtifact()
          && !library.isRetained(hash)
          && request.artifacts().stream().noneMatch(jar -> jar.getHash().equals(hash))) {
        return "the jar of " + spec + " is neither attached nor retained by the group";
      }
    }
    return null;
  }

  private void reject(
      SwapRequest request, String requester, String reason, CompletableFuture<SwapRecord> future) {
    complete(
        future,
        new SwapRecord(
            request.id(),
            requester,
            request.modules(),
            SwapRecord.State.REJECTED,
            node.getExecutedPosition().lastIndex(),
            self.name() + ": " + reason));
  }

  /** Called on the protocol thread with the outcome of a submitted swap. */
  void finish(SwapRecord swap) {
    Submission submission = submissions.remove(swap.id());
    if (submission != null) {
      library.unpinJars(swap.id());
      submission.futures().forEach(future -> complete(future, swap));
    }
  }

  private synchronized void complete(CompletableFuture<SwapRecord> future, SwapRecord swap) {
    openFutures.removeIf(future::equals);
    platform.getResultExecutor().execute(() -> future.complete(swap));
  }

  /** Fails all open and later requests with {@code error}. */
  synchronized void terminate(RuntimeException error) {
    terminationError = error;
    for (CompletableFuture<SwapRecord> future : openFutures) {
      platform.getResultExecutor().execute(() -> future.completeExceptionally(error));
    }
    openFutures.clear();
  }
}
