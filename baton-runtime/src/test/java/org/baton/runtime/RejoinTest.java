package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.runtime.LocalGroup.TIMEOUT;

import java.util.List;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.core.assembly.ManagedMember;
import org.baton.runtime.ApiGuideTest.Total;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RejoinTest {
  @Test
  void evictedFounderWithoutSeedsOrDirectoryRejoinsOnItsPort() throws Exception {
    MemberConfig.Builder builder =
        MemberConfig.builder(LocalGroup.NAME, "127.0.0.1:0").memoryOnly().disableSecurity();
    MemberConfig config = builder.build();
    Member member = BatonRuntime.foundTemporaryGroup(config, new Total());
    Peer founder = member.getSelf();
    builder.seeds(List.of(founder.address()));
    try (Member second = Baton.join(builder.build(), new Total());
        Member third = Baton.join(builder.build(), new Total())) {
      List<Member> members = List.of(member, second, third);
      LocalGroup.waitUntil(
          () -> members.stream().allMatch(it -> it.getStatus().view().members().size() == 3));
      assertThat(member.whenTerminated()).isNotDone();
      evictLeader((ManagedMember) member);

      if (member.whenTerminated().get().shouldRejoin()) {
        config = config.createRejoinConfig(member);
        member = Baton.join(config, new Total());
      }

      assertThat(member.whenJoined()).succeedsWithin(TIMEOUT);
      assertThat(member.getSelf()).isNotEqualTo(founder);
      assertThat(member.getSelf().address()).isEqualTo(founder.address());
      assertThat(member.getSelf().name()).isEqualTo(founder.name());
    } finally {
      member.close();
    }
  }

  /** Only the leader acts on an eviction request, which expires unless it is repeated. */
  private static void evictLeader(ManagedMember leader) {
    LocalGroup.waitUntil(
        () -> {
          var _ = leader.requestEviction(leader.getSelf().id(), "test");
          return leader.whenTerminated().isDone();
        });
  }
}
