package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SendResult;
import org.baton.api.SwapRequest;
import org.baton.api.Termination;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A setting that only a founder applies is the group's, or its member is refused. */
class FoundingSettingsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final ModuleSpec SWIM = ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "swim");
  private static final ModuleSpec PAXOS = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos");

  private final List<Member> members = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void closeMembers() {
    members.forEach(Member::close);
  }

  @Test
  void joinerNeedsTheGroupsNumberOfArchivesOrNone() {
    Member founder = foundGroup(createBuilder("a").archiveMembers(3));

    assertIsRefused(
        joinGroup(createBuilder("b", founder).archiveMembers(5)), "is 5, but the group has 3");
    assertJoins(joinGroup(createBuilder("c", founder).archiveMembers(3)));
    assertJoins(joinGroup(createBuilder("d", founder)));
    assertThat(founder.getStatus().departures()).isEmpty();
  }

  @Test
  void joinerNeedsTheGroupsModulesUntilTheFirstSwap() {
    Member founder = foundGroup(createBuilder("a").module(SWIM));

    assertIsRefused(joinGroup(createBuilder("b", founder).module(PAXOS)), "multi-paxos");
    assertJoins(joinGroup(createBuilder("c", founder).module(SWIM)));
    founder.swap(SwapRequest.of(ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "heartbeat"))).join();
    assertJoins(joinGroup(createBuilder("d", founder).module(SWIM)));
  }

  @Test
  void unforcedRestartRefusesAnotherNumberOfArchives() {
    foundGroup(createBuilder("a").archiveMembers(1)).close();

    assertIsRefused(joinGroup(createBuilder("a").archiveMembers(3)), "is 3, but the group has 1");
    assertJoins(joinGroup(createBuilder("a")));
  }

  @Test
  void forcedRestartAppliesTheNumberOfArchives() {
    foundGroup(createBuilder("a")).close();
    Member forced = joinGroup(createBuilder("a").archiveMembers(1));
    waitUntil(() -> forced.getStatus().archive().pendingRestart().isPresent());

    forced.forceRestart().join();

    assertThat(forced.multicast(new byte[1]).join()).isInstanceOf(SendResult.Accepted.class);
    forced.close();
    assertJoins(joinGroup(createBuilder("a").archiveMembers(1)));
  }

  @Test
  void memoryOnlyGroupRefusesANumberOfArchives() {
    MemberConfig.Builder builder = MemberConfig.builder(LocalGroup.NAME, "127.0.0.1:0");

    assertThatThrownBy(builder.disableSecurity().memoryOnly().archiveMembers(3)::build)
        .hasMessageContaining("archiveMembers 3");
  }

  private MemberConfig.Builder createBuilder(String name, Member... seeds) {
    return LocalGroup.configureMember(directory, name, seeds);
  }

  private Member foundGroup(MemberConfig.Builder builder) {
    members.add(BatonRuntime.foundTemporaryGroup(builder.build(), _ -> {}));
    assertJoins(members.getLast());
    return members.getLast();
  }

  private Member joinGroup(MemberConfig.Builder builder) {
    members.add(Baton.join(builder.build(), _ -> {}));
    return members.getLast();
  }

  private static void assertJoins(Member member) {
    assertThat(member.whenJoined()).succeedsWithin(TIMEOUT);
  }

  private static void assertIsRefused(Member member, String expectedCause) {
    assertThat(member.whenTerminated())
        .succeedsWithin(TIMEOUT)
        .extracting(Termination::detail)
        .asString()
        .contains(expectedCause);
    member.close();
  }
}
