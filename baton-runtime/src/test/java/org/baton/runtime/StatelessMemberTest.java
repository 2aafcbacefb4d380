package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.runtime.LocalGroup.TIMEOUT;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Message;
import org.baton.api.SendResult;
import org.baton.api.Snapshot;
import org.baton.runtime.ApiGuideTest.Total;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An application with state must never start from the snapshot of one without. */
class StatelessMemberTest {
  private static final Application STATELESS = _ -> {};

  @TempDir Path directory;
  private final List<Member> members = new ArrayList<>();

  @AfterEach
  void closeMembers() {
    members.forEach(Member::close);
  }

  @Test
  void statelessGroupRefusesAStatefulJoiner() {
    Member founder = foundAndSend(STATELESS);

    assertRefused(join(founder, new Total()), "has state, but the group has none");
  }

  @Test
  void statefulGroupRefusesAStatelessJoinerAndLeavesItsDirectoryUnused() {
    Member founder = foundAndSend(new Total());

    assertRefused(join(founder, STATELESS), "has no state, but the group has");

    var total = new Total();
    assertThat(join(founder, total).whenJoined()).succeedsWithin(TIMEOUT);
    assertThat(total.sum).hasValue(21);
  }

  @Test
  void statefulApplicationCannotRestartAStatelessGroup() {
    foundAndSend(STATELESS).close();

    assertRefused(found(new Total()), "has state, but the group has none");

    assertThat(found(STATELESS).whenJoined()).succeedsWithin(TIMEOUT);
  }

  @Test
  void statelessApplicationCannotReplaceAStatefulArchive() {
    foundAndSend(new Total()).close();

    assertRefused(found(STATELESS), "has no state, but the group has");

    var total = new Total();
    assertThat(found(total).whenJoined()).succeedsWithin(TIMEOUT);
    assertThat(total.sum).hasValue(21);
  }

  @Test
  void wrapperOfAStatelessApplicationDonatesNoSnapshot() {
    Member founder =
        BatonRuntime.foundTemporaryGroup(createBuilder().memoryOnly().build(), new Wrapper());
    members.add(founder);
    List<String> seeds = List.of(founder.getSelf().address());
    members.add(Baton.join(createBuilder().memoryOnly().seeds(seeds).build(), new Total()));

    assertRefused(members.getLast(), "does not implement takeSnapshot");
  }

  @Test
  void wrapperOfAStatelessApplicationCannotDiscardASnapshot() {
    Member founder = foundAndSend(new Total());

    assertRefused(join(founder, new Wrapper()), "does not implement restore");
  }

  /** Appears to have state, because it does not forward {@code hasState}. */
  private static final class Wrapper implements Application {
    @Override
    public void onMessage(Message message) {}

    @Override
    public Snapshot takeSnapshot() {
      return STATELESS.takeSnapshot();
    }

    @Override
    public void restore(long index, InputStream snapshot) throws IOException {
      STATELESS.restore(index, snapshot);
    }
  }

  private static void assertRefused(Member member, String cause) {
    assertThat(member.whenJoined())
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContaining(cause);
    member.close();
  }

  private Member foundAndSend(Application application) {
    Member founder = found(application);
    founder.whenJoined().join();
    assertThat(founder.multicast(ByteBuffer.allocate(8).putLong(0, 21)).join())
        .isInstanceOf(SendResult.Accepted.class);
    return founder;
  }

  private Member found(Application application) {
    members.add(
        BatonRuntime.foundTemporaryGroup(
            createBuilder().dataDirectory(directory.resolve("founder")).archiveMembers(1).build(),
            application));
    return members.getLast();
  }

  private Member join(Member seed, Application application) {
    MemberConfig.Builder builder = createBuilder().seeds(List.of(seed.getSelf().address()));
    members.add(
        Baton.join(builder.dataDirectory(directory.resolve("joiner")).build(), application));
    return members.getLast();
  }

  private static MemberConfig.Builder createBuilder() {
    return MemberConfig.builder(LocalGroup.NAME, "127.0.0.1:0").disableSecurity();
  }
}
