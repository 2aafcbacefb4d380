package org.baton.core.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What operators have set since the founding. The archive's size itself is in {@link Durability}.
 *
 * @param revision the number of changes
 * @param changes the latest ones, oldest first
 */
public record GroupSettings(
    long revision, List<String> drainedHosts, boolean hasChangedArchiveSize, List<Change> changes) {
  public static final GroupSettings NONE = new GroupSettings(0, List.of(), false, List.of());

  private static final int MAX_CHANGE_COUNT = 64;

  /** A change that has been in force since the message with {@code index}. */
  public record Change(long revision, String command, long index, String requester) {}

  /** Tells whether {@code command}, or an equal one, is among the latest changes. */
  public boolean hasApplied(Command.ChangeSetting command) {
    return changes.stream()
        .anyMatch(
            it ->
                it.revision() == command.revision() + 1
                    && it.command().equals(command.setting().describe()));
  }

  GroupSettings addChange(Setting setting, long index, String requester) {
    List<String> hosts = new ArrayList<>(drainedHosts);
    if (setting instanceof Setting.HostDrain(String host, boolean isDrained)) {
      hosts.remove(host);
      if (isDrained) {
        hosts.add(host);
      }
    }
    Change change = new Change(revision + 1, setting.describe(), index, requester);
    return new GroupSettings(
        change.revision(),
        List.copyOf(hosts),
        hasChangedArchiveSize || setting instanceof Setting.ArchiveSize,
        Stream.concat(
                changes.stream().skip(changes.size() < MAX_CHANGE_COUNT ? 0 : 1), Stream.of(change))
            .toList());
  }
}
