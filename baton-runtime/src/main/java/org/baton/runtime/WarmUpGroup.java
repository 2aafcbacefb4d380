package org.baton.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.baton.api.Application;
import org.baton.api.Artifact;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SendResult;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.member.join.StartMode;
import org.baton.core.platform.ModuleLoader;
import org.baton.core.text.PlainTextLogger;
import org.baton.runtime.loader.JarModuleLoader;
import org.baton.transport.security.ReloadingCredentials;
import org.slf4j.Logger;

/** The private group behind {@link Baton#warmUp}. */
final class WarmUpGroup implements AutoCloseable {
  private static final Logger LOG = PlainTextLogger.getLogger(WarmUpGroup.class);

  /** Three delegates and two followers, one of which takes over when the founder leaves. */
  private static final List<String> HOSTS = List.of("a", "b", "c", "a", "b");

  /** In each swap, and after the takeover. They compile what runs for each message or block. */
  private static final int BULK_ROUND_COUNT = 10;

  /** Likewise for what runs for each slot, which a successor would otherwise interpret. */
  private static final int SMALL_ROUND_COUNT = 50;

  /** Round n has n times these messages from each member, which makes 218,000 in all. */
  private static final int SINGLE_NODE_MESSAGES_PER_ROUND = 140;

  private static final int SINGLE_NODE_ROUND_COUNT = 40;

  /** Every process of a host may warm up at the same time, with two logs each. */
  private static final long LOG_BYTES = 24 << 20;

  private static final int MAX_ATTEMPTS = 3;
  private static final int SWAP_COUNT = 3;
  private static final int JAR_LOAD_COUNT = 24;
  private static final long STEP_TIMEOUT_SECONDS = 60;
  private static final Duration COMPILER_IDLE_TIME = Duration.ofMillis(300);
  private static final int MAX_COMPILER_CHECKS = 30;

  private static volatile boolean hasRunSeveralNodes;

  private final String name = "warm-up-" + UUID.randomUUID();
  private final MemberConfig template;
  private final Supplier<Application> applications;
  private final Supplier<ByteBuffer> payloads;
  private final Path directory = Files.createTempDirectory("baton-warm-up");
  private final List<Member> members = new ArrayList<>();

  private WarmUpGroup(
      MemberConfig template, Supplier<Application> applications, Supplier<ByteBuffer> payloads)
      throws IOException {
    this.template = template;
    this.applications = applications;
    this.payloads = payloads;
  }

  /**
   * On a machine that is short of CPU, loading classes can silence a member until it is evicted.
   * The next attempt finds those classes loaded.
   */
  static void warmUp(
      MemberConfig template,
      Supplier<Application> applications,
      Supplier<ByteBuffer> payloads,
      int membersPerCore)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try (var group = new WarmUpGroup(template, applications, payloads)) {
        group.run(membersPerCore);
        break;
      } catch (IllegalStateException e) {
        if (attempt == MAX_ATTEMPTS) {
          throw e;
        }
        LOG.warn("Warm-up attempt {} of {} failed", attempt, MAX_ATTEMPTS, e);
      }
    }
    awaitCompiler();
  }

  private void run(int membersPerCore) throws IOException, InterruptedException {
    if (isSecure()) {
      Baton.createCredentials(directory, name);
    }
    if (membersPerCore > 1) {
      runSingleNode();
    } else {
      runSeveralNodes();
      repeatJarLoads();
      hasRunSeveralNodes = true;
    }
  }

  /** Tells whether a warm-up of this process has run the code of a delegate and of a takeover. */
  static boolean hasRunSeveralNodes() {
    return hasRunSeveralNodes;
  }

  /**
   * Nearly every member of a crowded machine stays a follower, so this takes about half of the CPU
   * time. See journal/decisions/dense-machines.md.
   */
  private void runSingleNode() throws IOException, InterruptedException {
    startMember(HOSTS.getFirst());
    startMember(HOSTS.getFirst());
    await(startSwap(WarmUpJar.createSwapRequest()));
    await(startSwap(createSwapRequest(0)));
    for (int round = 0; round < SINGLE_NODE_ROUND_COUNT; round++) {
      sendRound(round * SINGLE_NODE_MESSAGES_PER_ROUND);
    }
  }

  private void runSeveralNodes() throws IOException, InterruptedException {
    for (String host : HOSTS) {
      startMember(host);
    }
    Future<SwapRecord> jarSwap = startSwap(WarmUpJar.createSwapRequest());
    sendRounds();
    await(jarSwap);
    for (int swapIndex = 0; swapIndex < SWAP_COUNT; swapIndex++) {
      Future<SwapRecord> swap = startSwap(createSwapRequest(swapIndex));
      sendRounds();
      await(swap);
    }
    await(members.getFirst().leave());
    members.removeFirst().close();
    sendRounds();
  }

  /**
   * The few loads of a swap leave the loader's code near the thresholds of both compilers, and
   * every member of a host would compile it during the first real jar. See
   * journal/decisions/first-jar.md.
   */
  private void repeatJarLoads() throws IOException, InterruptedException {
    members.forEach(Member::close);
    // The JVM drops a compilation that waits in a long queue while its method does not run.
    awaitCompiler();
    MemberConfig config = createConfig(HOSTS.getFirst());
    Optional<ReloadingCredentials> credentials =
        config.credentials().map(ReloadingCredentials::new);
    SwapRequest request = signRequest(WarmUpJar.createSwapRequest());
    Artifact jar = request.artifacts().getFirst();
    try {
      for (int loadIndex = 0; loadIndex < JAR_LOAD_COUNT; loadIndex++) {
        var loader = new JarModuleLoader(config, credentials);
        loader.authorize(request);
        loader.verifyJar(jar.getHash(), List.of(request));
        loader.load(
            request.modules().get(loadIndex % request.modules().size()),
            Artifact.readFrom(jar.openStream(), jar.getByteCount()));
      }
    } catch (ModuleLoader.Refused e) {
      throw new IllegalStateException("the warm-up cannot load its jar", e);
    }
    // Otherwise these classes would cause a full collection after the join.
    System.gc();
  }

  @Override
  public void close() throws IOException {
    members.forEach(Member::close);
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList().reversed()) {
        Files.delete(path);
      }
    }
  }

  /** Waits, for a limited time, until the JIT compiler has worked off its queue. */
  private static void awaitCompiler() throws InterruptedException {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    long previousMillis = -1;
    for (int checkCount = 0;
        compiler != null
            && checkCount < MAX_COMPILER_CHECKS
            && compiler.getTotalCompilationTime() != previousMillis;
        checkCount++) {
      previousMillis = compiler.getTotalCompilationTime();
      Thread.sleep(COMPILER_IDLE_TIME);
    }
  }

  private MemberConfig createConfig(String host) {
    MemberConfig.Builder builder =
        MemberConfig.builder(name, "127.0.0.1:0")
            .name("warm-up-" + members.size())
            .host(host)
            .sendBufferBytes(template.sendBufferBytes())
            .compression(template.compression());
    if (template.dataDirectory().isPresent()) {
      builder.dataDirectory(directory.resolve("data-" + members.size())).archiveMembers(1);
      builder.allowVolatileDataDirectory();
    } else {
      builder.memoryOnly();
    }
    template
        .sharedMemoryDirectory()
        .ifPresentOrElse(builder::sharedMemoryDirectory, builder::disableSharedMemory);
    if (isSecure()) {
      builder.credentials(Credentials.inDirectory(directory, "member"));
    } else {
      builder.disableSecurity();
    }
    if (!members.isEmpty()) {
      builder.seeds(List.of(members.getFirst().getSelf().address()));
    }
    return builder.build();
  }

  private void startMember(String host) throws InterruptedException {
    StartMode mode = members.isEmpty() ? StartMode.FOUND : StartMode.JOIN;
    RuntimeMember member =
        BatonRuntime.startMember(createConfig(host), applications.get(), () -> mode, LOG_BYTES);
    members.add(member);
    member.getThreadPriorities().useLowestPriority();
    await(member.whenJoined());
  }

  /** The swaps install the first three modules of each kind in turn. */
  private static SwapRequest createSwapRequest(int swapIndex) {
    List<ModuleSpec> specs = new ArrayList<>();
    for (ModuleKind kind : ModuleKind.values()) {
      List<ModuleDescription> modules =
          Baton.listModules().stream().filter(module -> module.kind() == kind).toList();
      specs.add(ModuleSpec.of(kind, modules.get((swapIndex + 1) % SWAP_COUNT).name()));
    }
    return SwapRequest.of(specs.toArray(ModuleSpec[]::new));
  }

  private Future<SwapRecord> startSwap(SwapRequest request) {
    return members.getLast().swap(signRequest(request));
  }

  private SwapRequest signRequest(SwapRequest request) {
    return isSecure()
        ? Credentials.inDirectory(directory, "operator").sign(name, request)
        : request;
  }

  private void sendRounds() throws InterruptedException {
    for (int round = -SMALL_ROUND_COUNT; round <= BULK_ROUND_COUNT; round++) {
      sendRound(8 * round * Math.abs(round));
    }
  }

  /** Each member sends {@code offerCount} messages, and one more that it waits for. */
  private void sendRound(int offerCount) throws InterruptedException {
    List<Future<SendResult>> results = new ArrayList<>();
    for (Member member : members) {
      for (int count = offerCount; count > 0; count--) {
        member.offer(payloads.get());
      }
      results.add(member.multicast(payloads.get()));
    }
    for (Future<SendResult> result : results) {
      await(result);
    }
  }

  private boolean isSecure() {
    return template.credentials().isPresent();
  }

  private static void await(Future<?> future) throws InterruptedException {
    try {
      future.get(STEP_TIMEOUT_SECONDS, SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IllegalStateException("the warm-up group failed", e);
    }
  }
}
