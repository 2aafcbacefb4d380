package org.baton.core.member.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.core.member.service.OwnNode;
import org.baton.core.node.compose.LoadedPart;
import org.baton.core.platform.ModuleLoader;
import org.baton.core.platform.Platform;
import org.baton.core.service.ModuleLibrary;
import org.baton.core.service.ModuleLibrary.Results;
import org.baton.core.state.Deployment;
import org.baton.core.state.GroupState;
import org.baton.core.state.SwapProposal;
import org.baton.core.storage.record.ArchiveCatalog;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.text.ThrowableCopy;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Loads module factories in the background, and caches them while the group retains them. */
public final class JarLibrary implements ProtocolModule {
  private static final Logger LOG = PlainTextLogger.getLogger(JarLibrary.class);

  private static final int MAX_CHUNK_COUNT = Artifact.MAX_BYTES / Spool.CHUNK_BYTES + 1;

  /** A member briefly holds three copies of a jar, which may take half of its heap. */
  public static final int HEAP_BYTES_PER_JAR_BYTE = 6;

  private static final long REFETCH_DELAY_NANOS = SECONDS.toNanos(5);

  /** A module's code, which does not depend on its parameters. */
  private record CodeKey(ModuleKind kind, String name, String hash) {
    static CodeKey of(ModuleSpec spec) {
      return new CodeKey(spec.kind(), spec.name(), spec.artifactHash());
    }
  }

  private record Waiter(ModuleSpec spec, CompositionLoad load) {}

  private static final class Code {
    final ModuleSpec spec;
    final List<Waiter> waiters = new ArrayList<>();
    boolean loading;
    @Nullable LoadedPart part;

    Code(ModuleSpec spec) {
      this.spec = spec;
    }
  }

  private final Platform platform;
  private final Executor protocolExecutor;
  private final JarStore jars;
  private final Timer refetchTimer;
  private final Set<String> importingHashes = ConcurrentHashMap.newKeySet();

  /** One for each chunk on the heap, so that all loads together hold at most the largest jar. */
  private final Semaphore heapPermits = new Semaphore(MAX_CHUNK_COUNT);

  private final Map<CodeKey, Code> codes = new LinkedHashMap<>();
  private final Map<String, List<ModuleSpec>> pinnedModules = new TreeMap<>();

  /** The jars of this member's first state, which an earlier member may have archived here. */
  private Set<String> initialHashes = Set.of();

  /** The kinds of which a module has run in this generation. They wait for no missing jar. */
  private final Set<ModuleKind> startedKinds = EnumSet.noneOf(ModuleKind.class);

  private Set<ModuleSpec> retainedModules = new LinkedHashSet<>();
  private @Nullable Deployment deployment;
  private boolean hasRefetched;

  public JarLibrary(ModuleContext context, LocalMember local, Executor protocolExecutor) {

    this.platform = local.platform();
    this.protocolExecutor = protocolExecutor;
    jars = new JarStore(context, local, protocolExecutor, this::onJarSettled);
    refetchTimer =
        new Timer(
            context,
            () -> {
              hasRefetched = true;
              fetchRetainedJars();
            });
    context.provide(ModuleLibrary.SERVICE, new Provider(context, Runnable::run));
    context.subscribe(OwnNode.SERVICE, new GroupEvents());
  }

  /** Provides the library to the node side. Its requests wait until this side knows their state. */
  public ProtocolModule createProxy(ModuleContext context) {
    Provider proxy = new Provider(context, protocolExecutor);
    context.provide(ModuleLibrary.SERVICE, proxy);
    return proxy;
  }

  /** Returns the reason that an operator sees for a failure of the {@link ModuleLoader}. */
  public static String describeFailure(Throwable failure) {
    return failure instanceof ModuleLoader.Refused
        ? String.valueOf(failure.getMessage())
        : ThrowableCopy.of(failure).toString();
  }

  private void loadModule(ModuleSpec spec, Results results) {
    CompositionLoad load = new CompositionLoad(spec, results);
    spec.listParts().forEach(part -> loadPart(part, load));
  }

  private void reloadModule(ModuleSpec spec, Results results) {
    Map<String, List<SwapRequest>> jarRequests = collectJarRequests(List.of(spec));
    runInBackground(
        () -> {
          verifyJars(jarRequests);
          return spec;
        },
        _ -> loadModule(spec, results),
        _ -> {
          // Each later load verifies its jar, and reports the failure.
          for (ModuleSpec part : spec.listParts()) {
            codes.computeIfPresent(CodeKey.of(part), (_, code) -> code.part == null ? code : null);
          }
          loadModule(spec, results);
        });
  }

  private void loadPart(ModuleSpec spec, CompositionLoad load) {
    Code code = codes.computeIfAbsent(CodeKey.of(spec), _ -> new Code(spec));
    if (code.part != null) {
      load.addPart(spec, code.part);
      return;
    }
    code.waiters.add(new Waiter(spec, load));
    if (!spec.hasArtifact()) {
      startLoading(code, null);
      return;
    }
    Content jar = fetchJar(spec.artifactHash());
    if (jar.isComplete()) {
      startLoading(code, jar);
    }
  }

  private void authorizeSwap(SwapProposal proposal, Results results) {
    // A rollback's request names no jar, and their authority may have been removed since.
    Map<String, List<SwapRequest>> jarRequests =
        collectJarRequests(
            deployment != null && proposal.mode() == SwapRequest.Mode.ROLLBACK
                ? deployment.rollbackModules()
                : List.of());
    runInBackground(
        () -> {
          verifyJars(jarRequests);
          return platform.getModuleLoader().authorize(proposal.toRequest());
        },
        _ -> results.onAuthorized(proposal.id()),
        failure ->
            results.onAuthorizationFailed(
                proposal.id(), describeFailure(failure), failure instanceof ModuleLoader.Expired));
  }

  /** Returns the signatures of the jars of {@code modules}, by hash. */
  private Map<String, List<SwapRequest>> collectJarRequests(List<ModuleSpec> modules) {
    Map<String, List<SwapRequest>> requestsByHash = new TreeMap<>();
    for (ModuleSpec spec : modules) {
      for (String hash : spec.listArtifactHashes()) {
        requestsByHash.put(hash, deployment == null ? List.of() : deployment.listJarRequests(hash));
      }
    }
    return requestsByHash;
  }

  /** Blocks. */
  private void verifyJars(Map<String, List<SwapRequest>> requestsByHash)
      throws ModuleLoader.Refused {
    for (Map.Entry<String, List<SwapRequest>> jar : requestsByHash.entrySet()) {
      platform.getModuleLoader().verifyJar(jar.getKey(), jar.getValue());
    }
  }

  /** Tells whether the group retains the jar with this hash. */
  public boolean isRetained(String hash) {
    return retainedModules.stream().anyMatch(spec -> spec.listArtifactHashes().contains(hash));
  }

  /** Returns a blocking reader of the jar with this hash, if this member holds all of it. */
  public Optional<Callable<Artifact>> findJar(String hash) {
    return Optional.ofNullable(jars.findJar(hash))
        .filter(Content::isComplete)
        .map(jar -> () -> readJar(hash, jar));
  }

  /** The jars of a pending swap wait for this member's turn in the {@link PreparationOrder}. */
  private void fetchRetainedJars() {
    requireNonNull(deployment).getAcceptedJarHashes().forEach(this::fetchJar);
  }

  /** Asks the other members and the data directory at once, so that a slow disk delays nothing. */
  private Content fetchJar(String hash) {
    if (jars.findJar(hash) == null && initialHashes.contains(hash) && importingHashes.add(hash)) {
      platform
          .getDisk()
          .map(ArchiveCatalog::new)
          .ifPresent(it -> platform.getDiskExecutor().execute(() -> importJar(it, hash)));
    }
    return jars.fetchJar(hash);
  }

  /** Blocks. The import ends the download, so it starts only after a first read has succeeded. */
  private void importJar(ArchiveCatalog catalog, String hash) {
    Content.Producer producer =
        output -> {
          try (InputStream input = catalog.openJar(hash)) {
            input.transferTo(output);
          }
        };
    try {
      producer.writeTo(OutputStream.nullOutputStream());
      protocolExecutor.execute(
          () -> {
            if (isRetained(hash)) {
              jars.addJar(hash, producer);
            }
          });
    } catch (NoSuchFileException _) {
      // Only archive members store jars.
    } catch (IOException e) {
      LOG.warn("cannot read the jar {} from the data directory: {}", hash, e.toString());
    } finally {
      importingHashes.remove(hash);
    }
  }

  /** Holds the jars of a local request until {@link #unpinJars}. */
  public void pinJars(SwapRequest request) {
    pinnedModules.put(request.id(), request.listParts());
    for (Artifact jar : request.artifacts()) {
      if (request.listParts().stream().anyMatch(it -> it.artifactHash().equals(jar.getHash()))) {
        jars.addJar(jar.getHash(), output -> jar.openStream().transferTo(output));
      }
    }
  }

  public void unpinJars(String swapId) {
    pinnedModules.remove(swapId);
    dropUnusedCode();
  }

  /** Drops all jars and factories. Called when the member terminates. */
  public void close() {

    jars.close();
    codes.clear();
  }

  private void dropUnusedCode() {
    List<ModuleSpec> used = new ArrayList<>();
    retainedModules.forEach(spec -> used.addAll(spec.listParts()));
    pinnedModules.values().forEach(used::addAll);
    codes.keySet().retainAll(used.stream().map(CodeKey::of).toList());
    jars.retainOnly(used.stream().map(ModuleSpec::artifactHash).collect(Collectors.toSet()));
  }

  private void onJarSettled(String hash, Content jar) {
    boolean isAwaited =
        jar.getFailure() != null
            && deployment != null
            && deployment.awaitsStarts()
            && deployment.getAcceptedJarHashes().contains(hash);
    if (isAwaited) {
      // Its only holder may have yet to join. A failed load on all nodes would undo the swap.
      if (hasRefetched) {
        LOG.error(
            "the jar {} is missing since the restart: {}; start a member whose data directory has it, swap it in again, or roll its module back",
            hash,
            jar.getFailure());
      }
      refetchTimer.scheduleIfIdle(REFETCH_DELAY_NANOS);
    }
    for (Code code : List.copyOf(codes.values())) {
      if (code.spec.artifactHash().equals(hash) && !code.loading) {
        String failure = jar.getFailure();
        if (failure == null) {
          startLoading(code, jar);
        } else if (!isAwaited || startedKinds.contains(code.spec.kind())) {
          failLoading(code, failure);
        }
      }
    }
  }

  private void startLoading(Code code, @Nullable Content jar) {
    if (code.loading) {
      return;
    }
    code.loading = true;
    String hash = code.spec.artifactHash();
    List<SwapRequest> requests = deployment == null ? List.of() : deployment.listJarRequests(hash);

    int chunkCount = jar == null ? 0 : Math.min(jar.getChunkCount(), MAX_CHUNK_COUNT);
    runInBackground(
        () -> {
          ModuleLoader loader = platform.getModuleLoader();
          if (jar != null) {
            loader.verifyJar(hash, requests);
          }
          heapPermits.acquire(chunkCount);
          try {
            return LoadedPart.of(loader.load(code.spec, jar == null ? null : readJar(hash, jar)));
          } finally {
            heapPermits.release(chunkCount);
          }
        },
        part -> finishLoading(code, part),
        failure -> {
          failLoading(code, describeFailure(failure));
          if (jar != null && failure instanceof IOException) {
            jar.fail(describeFailure(failure));
          }
        });
  }

  private static Artifact readJar(String hash, Content jar)
      throws IOException, ModuleLoader.Refused {
    long requiredBytes = (long) HEAP_BYTES_PER_JAR_BYTE * jar.getChunkCount() * Spool.CHUNK_BYTES;
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (requiredBytes > heapBytes) {
      throw new ModuleLoader.Refused(
          "the jar needs a heap of %d MiB, but the member's has %d MiB; raise -Xmx"
              .formatted(requiredBytes >> 20, heapBytes >> 20));
    }
    try (InputStream counted = jar.openStream(() -> {});
        InputStream input = jar.openStream(() -> {})) {
      long byteCount = counted.transferTo(OutputStream.nullOutputStream());
      Artifact artifact = Artifact.readFrom(input, (int) Math.min(byteCount, Artifact.MAX_BYTES));
      if (!artifact.getHash().equals(hash)) {
        throw new IOException("the jar " + hash + " has the hash " + artifact.getHash());
      }
      return artifact;
    }
  }

  private void finishLoading(Code code, LoadedPart part) {
    if (codes.get(CodeKey.of(code.spec)) == code) {
      code.part = part;
      code.waiters.forEach(waiter -> waiter.load().addPart(waiter.spec(), part));
      code.waiters.clear();
    }
  }

  /** A failure is not cached, because the jar or the class may be present at the next attempt. */
  private void failLoading(Code code, String reason) {
    if (codes.remove(CodeKey.of(code.spec), code)) {
      LOG.warn("cannot load {}: {}", code.spec, reason);
      code.waiters.forEach(waiter -> waiter.load().fail(reason));
    }
  }

  /** A jar's code can throw anything, including a {@link LinkageError}. */
  private <T> void runInBackground(
      Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    platform
        .getBackgroundExecutor()
        .execute(
            () -> {
              try {
                T result = task.call();
                protocolExecutor.execute(() -> onSuccess.accept(result));
              } catch (Throwable failure) {
                protocolExecutor.execute(() -> onFailure.accept(failure));
              }
            });
  }

  private final class Provider implements ProtocolModule, ModuleLibrary {
    private final ModuleContext context;
    private final Executor executor;

    Provider(ModuleContext context, Executor executor) {
      this.context = context;
      this.executor = executor;
    }

    @Override
    public void load(ModuleSpec spec, Listener<Results> listener) {
      executor.execute(() -> loadModule(spec, context.getReplier(SERVICE, listener)));
    }

    @Override
    public void reload(ModuleSpec spec, Listener<Results> listener) {
      executor.execute(() -> reloadModule(spec, context.getReplier(SERVICE, listener)));
    }

    @Override
    public void authorize(SwapProposal proposal, Listener<Results> listener) {
      executor.execute(() -> authorizeSwap(proposal, context.getReplier(SERVICE, listener)));
    }
  }

  private final class GroupEvents implements OwnNode.Events {
    /** Every member holds every retained jar, so that a rollback survives any minority's crash. */
    @Override
    public void onState(GroupState state, Roster roster) {

      if (deployment == null) {
        initialHashes = state.deployment().getRetainedJarHashes();
      }
      deployment = state.deployment();
      deployment.installations().stream()
          .filter(it -> !it.awaitsStart())
          .forEach(it -> startedKinds.add(it.spec().kind()));
      retainedModules = deployment.getRetainedModules();
      jars.setGroup(roster, deployment.pendingSwap());
      dropUnusedCode();
      fetchRetainedJars();
    }
  }
}
