package org.baton.core.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import org.baton.api.Peer;
import org.baton.core.platform.GroupTag;
import org.baton.core.platform.Network;
import org.baton.core.platform.Platform;
import org.junit.jupiter.api.Test;

/** Which modules see the frames of another group or generation. */
class GroupFilterTest {
  private static final Peer SELF = new Peer(1, "a", "a", "a:1");
  private static final Peer REMOTE = new Peer(2, "b", "b", "b:1");
  private static final GroupTag OWN_TAG = new GroupTag(7, 8);

  private final GroupFilter filter = createFilter();

  @Test
  void anotherGroupReachesOnlyTheAdmissionChannel() {
    filter.enterGroup(OWN_TAG);
    var tag = new GroupTag(9, 0);

    assertThat(listReachedModules(tag, ChannelIds.WELCOME, false)).isEmpty();
    assertThat(listReachedModules(tag, ChannelIds.ADMISSION, true)).isEmpty();
    assertThat(listReachedModules(tag, ChannelIds.ADMISSION, false))
        .containsExactly(FixedModule.ADMISSION);
    assertThat(filter.isInOtherGroup(REMOTE)).isTrue();
  }

  @Test
  void anotherGenerationReachesOnlyTheInquiries() {
    filter.enterGroup(OWN_TAG);
    var tag = new GroupTag(7, 9);

    assertThat(listReachedModules(tag, ChannelIds.LOG, true)).isEmpty();
    assertThat(listReachedModules(tag, ChannelIds.LOG, false))
        .containsExactlyInAnyOrder(FixedModule.ADMISSION, FixedModule.RESTART, FixedModule.REMOVAL);
  }

  @Test
  void nodeOfAJoinerGetsNoFrameBeforeItsGenerationIsKnown() {
    filter.adoptGroup(OWN_TAG.groupId());
    assertThat(listReachedModules(OWN_TAG, ChannelIds.LOG, true)).isEmpty();

    filter.enterGroup(OWN_TAG);

    for (GroupTag tag : List.of(OWN_TAG, GroupTag.NONE)) {
      assertThat(listReachedModules(tag, ChannelIds.LOG, true))
          .containsExactly(FixedModule.values());
    }
  }

  private List<FixedModule> listReachedModules(GroupTag tag, int channelId, boolean isForNodeSide) {
    return Arrays.stream(FixedModule.values())
        .filter(it -> filter.acceptFrame(REMOTE, tag, createFrame(it, channelId), isForNodeSide))
        .toList();
  }

  private static ByteBuf createFrame(FixedModule module, int channelId) {
    return Unpooled.buffer()
        .writeLong(module.getIdentity().id())
        .writeShort(-channelId)
        .writeInt(TransportModule.NOT_BULK);
  }

  private static GroupFilter createFilter() {
    Platform platform = createStub(Platform.class, createStub(Network.class, null));
    return new GroupFilter(new LocalMember(SELF, null, false, platform, new Counters()));
  }

  private static <T> T createStub(Class<T> type, Object result) {
    return type.cast(
        Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> result));
  }
}
