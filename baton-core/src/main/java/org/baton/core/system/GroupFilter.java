package org.baton.core.system;

import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.core.platform.GroupTag;
import org.baton.core.platform.Network;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * Drops the frames of other groups and generations, before either stack sees them. Two groups can
 * have the same name, authority and addresses. Only the protocol thread uses it.
 *
 * <pre>
 * receiver                          passes from
 * the admission channel             any group, so that a joiner can learn a seed's group
 * joins, restarts and removals      any generation of this group
 * other modules of the member side  this generation
 * the node side                     this generation, once this member has entered it
 * </pre>
 */
public final class GroupFilter {
  private static final Logger LOG = PlainTextLogger.getLogger(GroupFilter.class);
  private static final int MAX_PEER_COUNT = 4096;
  private static final long ADMISSION_ID = FixedModule.ADMISSION.getIdentity().id();
  private static final long RESTART_ID = FixedModule.RESTART.getIdentity().id();
  private static final long REMOVAL_ID = FixedModule.REMOVAL.getIdentity().id();

  private final Peer self;
  private final Network network;
  private final Counters.Counter foreignFrameCount;

  /** The last senders on the admission channel. */
  private final SequencedMap<Peer, GroupTag> tagsByPeer = new LinkedHashMap<>();

  private final SequencedMap<String, GroupTag> reportedTagsByAddress = new LinkedHashMap<>();
  private GroupTag ownTag = GroupTag.NONE;
  private boolean hasEntered;

  public GroupFilter(LocalMember local) {
    this.self = local.self();
    this.network = local.platform().getNetwork();
    this.foreignFrameCount = local.counters().register("foreign_frames");
  }

  /** Returns 0 while this member's group is unknown, or has no id. */
  public long getGroupId() {
    return ownTag.groupId();
  }

  /** Sets the group that this member applies to. Does nothing once it has entered one. */
  public void adoptGroup(long groupId) {
    if (!hasEntered) {
      setOwnTag(new GroupTag(groupId, 0));
    }
  }

  /** Called before the first frame of the node side, and whenever the group's state changes. */
  public void enterGroup(GroupTag tag) {
    hasEntered = true;
    setOwnTag(tag);
  }

  /** Returns the tag of {@code source}, whose message on the admission channel is being handled. */
  public GroupTag getTagOf(Peer source) {
    return tagsByPeer.getOrDefault(source, GroupTag.NONE);
  }

  /** See {@link #getTagOf}. */
  public boolean isInOtherGroup(Peer source) {
    return ownTag.hasOtherGroup(getTagOf(source));
  }

  /** Tells whether a module may see {@code frame}. */
  public boolean acceptFrame(Peer source, GroupTag tag, ByteBuf frame, boolean isForNodeSide) {
    long moduleId = isForNodeSide ? 0 : TransportModule.peekModuleId(frame);
    boolean isAdmission =
        moduleId == ADMISSION_ID && TransportModule.peekChannelId(frame) == ChannelIds.ADMISSION;
    if (isAdmission) {
      putBounded(tagsByPeer, source, tag);
    }
    if (ownTag.hasOtherGroup(tag)) {
      reportForeignPeer(source, tag);
      return isAdmission;
    }
    if (ownTag.hasOtherGeneration(tag) && !crossesGenerations(moduleId)) {
      reportForeignPeer(source, tag);
      return false;
    }
    return hasEntered || !isForNodeSide;
  }

  /** Counts a frame that is ignored, and logs the first one of each address and {@code tag}. */
  public void reportForeignPeer(Peer source, GroupTag tag) {
    reportForeignPeer(source, tag, () -> describeDifference(tag));
  }

  /** As above, with the {@code reason} that follows the peer's address in the log. */
  public void reportForeignPeer(Peer source, GroupTag tag, Supplier<String> reason) {
    foreignFrameCount.increment();
    if (tag.equals(reportedTagsByAddress.get(source.address()))) {
      return;
    }
    putBounded(reportedTagsByAddress, source.address(), tag);
    LOG.warn("{} ignores {} at {}, {}", self, source, source.address(), reason.get());
  }

  private String describeDifference(GroupTag tag) {
    if (ownTag.hasOtherGroup(tag)) {
      return "which is in a separately founded group of the same name: its group id is %x, not %x"
          .formatted(tag.groupId(), ownTag.groupId());
    }
    return ownTag.hasOtherGeneration(tag)
        ? "which is in another generation of this group, as after a forced restart or a return to a backup"
        : "which may be in a separately founded group of the same name; check the seeds";
  }

  private static boolean crossesGenerations(long moduleId) {
    return moduleId == ADMISSION_ID || moduleId == RESTART_ID || moduleId == REMOVAL_ID;
  }

  private void setOwnTag(GroupTag tag) {
    if (!tag.equals(ownTag)) {
      ownTag = tag;
      network.setGroupTag(tag);
    }
  }

  private static <K> void putBounded(SequencedMap<K, GroupTag> tags, K key, GroupTag tag) {
    tags.putLast(key, tag);
    if (tags.size() > MAX_PEER_COUNT) {
      tags.pollFirstEntry();
    }
  }
}
