package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.runtime.LocalGroup.TIMEOUT;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.api.PendingRestart;
import org.baton.api.Termination;
import org.baton.core.assembly.StackMember;
import org.baton.core.member.join.StartMode;
import org.baton.core.memory.NodeRegion;
import org.baton.core.platform.Disk;
import org.baton.core.platform.Platform;
import org.baton.runtime.ApiGuideTest.Total;
import org.baton.runtime.loader.JarModuleLoader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restarts with the seeds, addresses and applications that users really have. */
@Timeout(120)
class RestartSetupTest {
  private static final Application STATELESS = _ -> {};

  @TempDir Path directory;
  private final List<Member> members = new ArrayList<>();

  @AfterEach
  void closeMembers() {
    members.forEach(Member::close);
  }

  @Test
  void restartDoesNotWaitForARetiredMemberOfAnEarlierView() {
    MemberConfig config = createBuilder("m0").archiveMembers(1).build();
    Member founder = found(config, STATELESS);
    Member retired = join(createBuilder("m1", founder).build(), STATELESS);
    waitUntil(() -> founder.getStatus().view().members().size() == 2);
    MemberConfig rejoinConfig = config.createRejoinConfig(founder);
    retired.leave().join();
    founder.leave().join();

    assertThat(join(rejoinConfig.createRejoinConfig(founder), STATELESS).whenJoined())
        .succeedsWithin(TIMEOUT);
  }

  @Test
  void restartNeedsOneAddressFamilyOfASeed() {
    Member founder = found(createBuilder("m0").archiveMembers(1).build(), STATELESS);
    founder.leave().join();
    String seed =
        founder.getSelf().address().replace("127.0.0.1", LoopbackResolverProvider.DUAL_STACK_NAME);
    MemberConfig config =
        createBuilder("m0").seeds(List.of(seed)).build().createRejoinConfig(founder);

    assertThat(join(config, STATELESS).whenJoined()).succeedsWithin(TIMEOUT);
  }

  @Test
  void replacementAtANewAddressIsHeardThroughAnySeed() {
    Member founder = found(createBuilder("m0").build(), STATELESS);
    Member second = join(createBuilder("m1", founder).build(), STATELESS);
    join(createBuilder("m2", founder).build(), STATELESS);
    waitUntil(() -> founder.getStatus().archive().members().size() == 3);
    closeMembers();
    Member first = join(createBuilder("m0").build().createRejoinConfig(founder), STATELESS);
    Member other = join(createBuilder("m1").build().createRejoinConfig(second), STATELESS);
    waitUntil(
        () ->
            findCandidate(first).isPresent() && findCandidate(first).equals(findCandidate(other)));
    Member seed = findCandidate(first).equals(Optional.of(first.getSelf())) ? other : first;

    Member replacement =
        join(createBuilder("m2", seed).dataDirectory(directory.resolve("new")).build(), STATELESS);

    assertThat(replacement.whenJoined()).succeedsWithin(TIMEOUT);
  }

  @Test
  void backupFromBeforeARenameAnswersForItsMember() throws IOException {
    Member founder = found(createBuilder("m0").build(), STATELESS);
    Member original = join(createBuilder("m1", founder).build(), STATELESS);
    original.whenJoined().join();
    original.leave().join();
    Path backup = Files.createDirectory(directory.resolve("backup"));
    try (Stream<Path> files = Files.list(directory.resolve("m1"))) {
      for (Path file : files.toList()) {
        Files.copy(file, backup.resolve(file.getFileName()));
      }
    }
    join(
            createBuilder("renamed", founder).dataDirectory(directory.resolve("m1")).build(),
            STATELESS)
        .whenJoined()
        .join();
    closeMembers();
    Member waiting = join(createBuilder("m0").build(), STATELESS);

    Member restored =
        join(createBuilder("renamed", waiting).dataDirectory(backup).build(), STATELESS);

    assertThat(restored.whenJoined()).succeedsWithin(TIMEOUT);
  }

  @Test
  void memberWhoseSyncsHangAnswers() {
    Member founder = found(createBuilder("m0").build(), STATELESS);
    join(createBuilder("m1", founder).build(), STATELESS).whenJoined().join();
    closeMembers();
    Member waiting = join(createBuilder("m0").build(), STATELESS);
    MemberConfig config = createBuilder("m1", waiting).build();
    CompletableFuture<Void> release = new CompletableFuture<>();
    try {
      members.add(
          RuntimeMember.start(
              config,
              NodeRegion.DEFAULT_LOG_BYTES,
              JarModuleLoader::new,
              (self, platform) -> {
                Disk disk =
                    overrideMethod(
                        Disk.class,
                        platform.getDisk().orElseThrow(),
                        "syncDirectory",
                        release::join);
                return StackMember.start(
                    self,
                    config,
                    STATELESS,
                    overrideMethod(Platform.class, platform, "getDisk", () -> Optional.of(disk)),
                    StartMode.JOIN);
              }));

      waitUntil(
          () ->
              waiting
                  .getStatus()
                  .archive()
                  .pendingRestart()
                  .filter(it -> it.unmetRequirement().contains("not yet stored by m1"))
                  .isPresent());
    } finally {
      release.complete(null);
    }
    assertThat(waiting.whenJoined()).succeedsWithin(TIMEOUT);
  }

  @Test
  void replayContinuesAfterACallbackLeavesTheInterruptStatusSet() {
    Member founder = found(createBuilder("m0").archiveMembers(1).build(), STATELESS);
    founder.multicast(ByteBuffer.allocate(8)).join();
    founder.multicast(ByteBuffer.allocate(8)).join();
    founder.close();

    found(createBuilder("m0").build(), _ -> Thread.currentThread().interrupt());
  }

  @Test
  void statelessMemberIsRefusedOnADirectoryWithoutARecord() throws IOException {
    Member founder = found(createBuilder("m0").archiveMembers(1).build(), new Total());
    founder.multicast(ByteBuffer.allocate(8)).join();
    founder.close();
    Files.delete(directory.resolve("m0/view"));

    assertRefusedAsStateless(join(createBuilder("m0").build(), STATELESS));
    assertThat(directory.resolve("m0/view")).doesNotExist();
  }

  @Test
  void statelessMemberRecordsNoRestartInAnEmptyDirectory() {
    Member founder = found(createBuilder("m0").build(), new Total());
    join(createBuilder("m1", founder).build(), new Total()).whenJoined().join();
    closeMembers();
    Member waiting = join(createBuilder("m0").build(), new Total());

    assertRefusedAsStateless(
        join(
            createBuilder("m1", waiting).dataDirectory(directory.resolve("new")).build(),
            STATELESS));
    assertThat(directory.resolve("new/view")).doesNotExist();
  }

  private static void assertRefusedAsStateless(Member member) {
    assertThat(member.whenTerminated())
        .succeedsWithin(TIMEOUT)
        .extracting(Termination::detail)
        .asString()
        .contains("has no state, but the group has");
  }

  private static Optional<Peer> findCandidate(Member member) {
    return member.getStatus().archive().pendingRestart().flatMap(PendingRestart::longestArchive);
  }

  private Member found(MemberConfig config, Application application) {
    members.add(BatonRuntime.foundTemporaryGroup(config, application));
    assertThat(members.getLast().whenJoined()).succeedsWithin(TIMEOUT);
    return members.getLast();
  }

  private Member join(MemberConfig config, Application application) {
    members.add(Baton.join(config, application));
    return members.getLast();
  }

  private MemberConfig.Builder createBuilder(String name, Member... seeds) {
    return LocalGroup.configureMember(directory, name, seeds);
  }

  private static <T> T overrideMethod(
      Class<T> type, T target, String name, Supplier<?> replacement) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              try {
                return method.getName().equals(name)
                    ? replacement.get()
                    : method.invoke(target, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
