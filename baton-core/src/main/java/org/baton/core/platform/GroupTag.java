package org.baton.core.platform;

/**
 * The group and the generation of a frame's sender. A part is 0 while the sender does not know it.
 *
 * @param generationId the member that started the generation. Its number would not do, because a
 *     group that returns to a backup uses numbers again. A memory-only group has none
 */
public record GroupTag(long groupId, long generationId) {
  /** Also the tag of every frame from release 0.4.0. */
  public static final GroupTag NONE = new GroupTag(0, 0);

  public boolean hasOtherGroup(GroupTag other) {
    return areDifferent(groupId, other.groupId);
  }

  public boolean hasOtherGeneration(GroupTag other) {
    return areDifferent(generationId, other.generationId);
  }

  private static boolean areDifferent(long firstId, long secondId) {
    return firstId != secondId && firstId != 0 && secondId != 0;
  }
}
