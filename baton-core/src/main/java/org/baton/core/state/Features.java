package org.baton.core.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.platform.Release;
import org.baton.spi.codec.Since;

/**
 * The group's feature level, and the releases that limit it. Both change only between epochs, so
 * the proposer of a slot knows the level at which it is executed.
 *
 * @param releases the members by release, learners included
 * @param changes oldest first
 * @param groupId see {@link GroupState#getGroupId}
 */
public record Features(
    int level, List<ReleaseMembers> releases, List<LevelChange> changes, @Since(3) long groupId) {
  private static final int GROUP_ID_LEVEL = 3;

  /** What the stored data of release 0.3.0 and earlier means. */
  public static final Features UNRECORDED = new Features(0, List.of(), List.of(), 0);

  public record ReleaseMembers(Release release, List<Long> memberIds) {}

  /** The group has been at {@code level} since the message with {@code index}. */
  public record LevelChange(int level, long index, String requester) {}

  public Features {
    level = Math.max(level, Release.FIRST_LEVEL);
    groupId = level < GROUP_ID_LEVEL ? 0 : groupId;
  }

  static Features found(Peer founder, Release release) {
    return new Features(release.maxLevel(), List.of(), List.of(), founder.id())
        .startGeneration(founder, release);
  }

  Features startGeneration(Peer founder, Release release) {
    return new Features(
        level, List.of(new ReleaseMembers(release, List.of(founder.id()))), changes, groupId);
  }

  /** Returns {@code change} without the joiners that do not support the level. */
  Command.ChangeView filterJoiners(Command.ChangeView change) {
    return new Command.ChangeView(
        change.epoch(),
        change.admitted().stream().filter(it -> it.release().supportsLevel(level)).toList(),
        change.promoted(),
        change.removals());
  }

  /** {@code admitted} has each member of {@code membership} whose release is not known yet. */
  Features updateMembers(Membership membership, List<Joiner> admitted) {
    Map<Long, Release> releasesById = new HashMap<>();
    admitted.forEach(joiner -> releasesById.put(joiner.member().id(), joiner.release()));
    releases.forEach(it -> it.memberIds().forEach(id -> releasesById.put(id, it.release())));
    Map<Release, List<Long>> idsByRelease = new LinkedHashMap<>();
    for (Peer member : membership.listMembers()) {
      Release release = releasesById.get(member.id());
      if (release != null) {
        idsByRelease.computeIfAbsent(release, _ -> new ArrayList<>()).add(member.id());
      }
    }
    List<ReleaseMembers> updated = new ArrayList<>();
    idsByRelease.forEach(
        (release, ids) -> updated.add(new ReleaseMembers(release, List.copyOf(ids))));
    return new Features(level, List.copyOf(updated), changes, groupId);
  }

  Features raiseLevel(LevelChange change, long newGroupId) {
    return new Features(
        change.level(),
        releases,
        Stream.concat(changes.stream(), Stream.of(change)).toList(),
        newGroupId);
  }
}
