package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.api.Refusal;
import org.baton.core.assembly.StackMember;
import org.baton.core.member.join.StartMode;
import org.baton.core.memory.NodeRegion;
import org.baton.core.platform.ModuleLoader;
import org.baton.core.platform.Platform;
import org.baton.runtime.loader.JarModuleLoader;
import org.baton.transport.security.ReloadingCredentials;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Members in this JVM, on loopback sockets. After a test, it closes them and checks for leaks. */
final class LocalGroup implements AfterEachCallback {
  static final String NAME = "test";
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Applies to members that start later. */
  UnaryOperator<MemberConfig.Builder> settings = MemberConfig.Builder::disableSecurity;

  /** If set, each member that starts later gets a data directory in it. */
  Path dataRoot;

  private final Map<RecordingApplication, MemberConfig> configs = new WeakHashMap<>();
  private final List<RecordingApplication> applications = new ArrayList<>();
  private final Map<Peer, Platform> platforms = new HashMap<>();

  static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(10)).until(condition);
  }

  /** Blocks like a defective callback or handler: an interrupt does not end the wait. */
  static void blockUntil(CompletableFuture<?> release) {
    release.join();
  }

  /** Sends {@code count} messages, waiting for capacity, and returns the last sequence number. */
  static long sendMessages(Member sender, int count, int payloadBytes) throws InterruptedException {
    long sequence = 0;
    byte[] payload = new byte[payloadBytes];
    for (int i = 0; i < count; i++) {
      ThreadLocalRandom.current().nextBytes(payload);
      while ((sequence = sender.offer(ByteBuffer.wrap(payload))) == Refusal.BACKPRESSURE.code()) {
        sender.awaitCapacity(payloadBytes, TIMEOUT);
      }
      assertThat(sequence).isPositive();
    }
    return sequence;
  }

  /** Checks that all have the same {@code count} deliveries, without gaps and in FIFO order. */
  static void assertSameDeliveries(List<? extends RecordingApplication> receivers, int count) {
    waitUntil(() -> receivers.stream().allMatch(it -> it.getDeliveryCount() >= count));
    List<RecordingApplication.Delivery> expected = receivers.getFirst().getDeliveries();
    assertThat(expected.size()).isEqualTo(count);
    Map<Long, Long> sequences = new HashMap<>();
    long index = 0;
    for (RecordingApplication.Delivery delivery : expected) {
      assertThat(delivery.index()).isEqualTo(++index);
      assertThat(delivery.sequence())
          .isEqualTo(sequences.merge(delivery.senderId(), 1L, Long::sum));
    }
    receivers.forEach(it -> assertThat(it.getDeliveries()).isEqualTo(expected));
  }

  static void waitForView(List<? extends RecordingApplication> members) {
    Set<Peer> expected =
        members.stream().map(it -> it.getMember().getSelf()).collect(Collectors.toSet());
    waitUntil(
        () ->
            members.stream()
                .allMatch(it -> it.view != null && Set.copyOf(it.view.members()).equals(expected)));
  }

  /** Returns the settings of a member whose data directory is {@code name} in {@code directory}. */
  static MemberConfig.Builder configureMember(Path directory, String name, Member... seeds) {
    return MemberConfig.builder(NAME, "127.0.0.1:0")
        .disableSecurity()
        .name(name)
        .dataDirectory(directory.resolve(name))
        .seeds(Stream.of(seeds).map(it -> it.getSelf().address()).toList());
  }

  List<RecordingApplication> startMembers(int count) {
    return startMembers(count, RecordingApplication::new);
  }

  <A extends RecordingApplication> List<A> startMembers(int count, Supplier<A> factory) {
    List<A> started = Stream.generate(factory).limit(count).toList();
    started.forEach(this::addMember);
    waitForView(started);
    return started;
  }

  /** Starts a member, and waits until it has joined. */
  <A extends RecordingApplication> A addMember(A application) {
    startMember(application, "127.0.0.1:0").whenJoined().join();
    return application;
  }

  Member startMember(RecordingApplication application, String bindAddress) {
    MemberConfig config = createBuilder(bindAddress).build();
    Member member =
        applications.isEmpty()
            ? BatonRuntime.foundTemporaryGroup(config, application)
            : Baton.join(config, application);
    configs.put(application, config);
    return register(application, member);
  }

  /**
   * Starts a new member with the address and the data directory of {@code stopped}, and no seeds.
   */
  RecordingApplication restartMember(RecordingApplication stopped) {
    return restartMember(stopped, Baton::join);
  }

  RecordingApplication restartMember(
      RecordingApplication stopped, BiFunction<MemberConfig, Application, Member> start) {
    return restartMember(stopped, new RecordingApplication(), start);
  }

  RecordingApplication restartMember(
      RecordingApplication stopped,
      RecordingApplication application,
      BiFunction<MemberConfig, Application, Member> start) {
    Peer previous = stopped.getMember().getSelf();
    MemberConfig config =
        settings
            .apply(MemberConfig.builder(NAME, previous.address()))
            .name(previous.name())
            .dataDirectory(getDataDirectory(stopped))
            .build();
    configs.put(application, config);
    register(application, start.apply(config, application));
    return application;
  }

  Path getDataDirectory(RecordingApplication member) {
    return configs.get(member).dataDirectory().orElseThrow();
  }

  /** Adds a member that {@link #pauseMember} can stop, because it is a node of its own. */
  RecordingApplication addPausableMember() {
    return addMemberWithLoader(JarModuleLoader::new, MemberConfig.Builder::disableSharedMemory);
  }

  RecordingApplication addMemberWithLoader(
      BiFunction<MemberConfig, Optional<ReloadingCredentials>, ModuleLoader> loaderFactory) {
    return addMemberWithLoader(loaderFactory, UnaryOperator.identity());
  }

  private RecordingApplication addMemberWithLoader(
      BiFunction<MemberConfig, Optional<ReloadingCredentials>, ModuleLoader> loaderFactory,
      UnaryOperator<MemberConfig.Builder> ownSettings) {
    RecordingApplication application = new RecordingApplication();
    MemberConfig config = ownSettings.apply(createBuilder("127.0.0.1:0")).build();
    Member member =
        RuntimeMember.start(
            config,
            NodeRegion.DEFAULT_LOG_BYTES,
            loaderFactory,
            (self, platform) -> {
              platforms.put(self, platform);
              return StackMember.start(self, config, application, platform, StartMode.JOIN);
            });
    register(application, member).whenJoined().join();
    return application;
  }

  /** Runs {@code task} outside any handler, on a member that was added with a loader. */
  void executeOnProtocolThread(Member member, Runnable task) {
    platforms.get(member.getSelf()).getProtocolExecutor().execute(task);
  }

  /** Blocks the member's protocol thread, outside any handler, until the result is completed. */
  CompletableFuture<Void> pauseMember(Member member) {
    CompletableFuture<Void> paused = new CompletableFuture<>();
    CompletableFuture<Void> resume = new CompletableFuture<>();
    executeOnProtocolThread(
        member,
        () -> {
          paused.complete(null);
          blockUntil(resume);
        });
    paused.join();
    return resume;
  }

  private MemberConfig.Builder createBuilder(String bindAddress) {
    List<String> seeds =
        applications.stream()
            .filter(it -> !it.termination.isDone())
            .map(it -> it.getMember().getSelf().address())
            .toList();
    String name = "m" + applications.size();
    MemberConfig.Builder builder = MemberConfig.builder(NAME, bindAddress);
    return settings
        .apply(
            dataRoot == null ? builder.memoryOnly() : builder.dataDirectory(dataRoot.resolve(name)))
        .name(name)
        .seeds(seeds);
  }

  private Member register(RecordingApplication application, Member member) {
    application.member.complete(member);
    applications.add(application);
    return member;
  }

  void closeMembers() {
    applications.forEach(it -> it.getMember().close());
    for (RecordingApplication application : applications) {
      assertThat(application.termination).succeedsWithin(TIMEOUT);
      String threadSuffix = application.getMember().getSelf().toString();
      waitUntil(
          () ->
              Thread.getAllStackTraces().keySet().stream()
                  .noneMatch(thread -> thread.getName().endsWith(threadSuffix)));
      assertThat(application.calledAfterTermination).as("calledAfterTermination").isFalse();
    }
    applications.clear();
  }

  @Override
  public void afterEach(ExtensionContext context) {
    closeMembers();
  }
}
