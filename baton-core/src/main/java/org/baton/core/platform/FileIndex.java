package org.baton.core.platform;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The sorted names of a data directory. The history, which has nearly all of them, is a set of its
 * own. Thread-safe.
 */
public final class FileIndex {
  public static final String HISTORY_SUFFIX = ".history";

  /** An empty file whose name has the end of a retired archive. It counts as history. */
  public static final String END_SUFFIX = ".end";

  private final NavigableSet<String> historyNames = new ConcurrentSkipListSet<>();
  private final NavigableSet<String> otherNames = new ConcurrentSkipListSet<>();
  private final List<String> changedHistoryNames = new ArrayList<>();

  public FileIndex(Collection<String> names) {
    names.forEach(name -> selectSet(name).add(name));
  }

  /**
   * Takes the history from a second listing of {@code disk}, because a listing can miss both names
   * of a segment that becomes history meanwhile.
   */
  static FileIndex read(Disk disk, List<String> firstListing) throws IOException {
    List<String> names = new ArrayList<>(firstListing);
    names.removeIf(FileIndex::isHistoryName);
    disk.listFiles().stream().filter(FileIndex::isHistoryName).forEach(names::add);
    return new FileIndex(names);
  }

  /** Returns a view that follows later changes. */
  public NavigableSet<String> getHistoryNames() {
    return Collections.unmodifiableNavigableSet(historyNames);
  }

  /** Returns a view of all files but the history, which follows later changes. */
  public NavigableSet<String> getOtherNames() {
    return Collections.unmodifiableNavigableSet(otherNames);
  }

  /** Returns the view of those {@code names} that start with {@code prefix}. */
  public static NavigableSet<String> selectPrefix(NavigableSet<String> names, String prefix) {
    return names.subSet(prefix, true, prefix + Character.MAX_VALUE, true);
  }

  /**
   * Returns the history files that were added or removed since this index was built, without the
   * first {@code skippedCount} changes.
   */
  public synchronized List<String> listHistoryChanges(int skippedCount) {
    return List.copyOf(changedHistoryNames.subList(skippedCount, changedHistoryNames.size()));
  }

  boolean contains(String name) {
    return selectSet(name).contains(name);
  }

  boolean hasExactly(List<String> names) {
    return names.size() == historyNames.size() + otherNames.size()
        && names.stream().allMatch(this::contains);
  }

  synchronized int getChangeCount() {
    return changedHistoryNames.size();
  }

  synchronized void addName(String name) {
    recordChange(name, selectSet(name).add(name));
  }

  synchronized void removeName(String name) {
    recordChange(name, selectSet(name).remove(name));
  }

  private void recordChange(String name, boolean isChanged) {
    if (isChanged && isHistoryName(name)) {
      changedHistoryNames.add(name);
    }
  }

  private static boolean isHistoryName(String name) {
    return name.endsWith(HISTORY_SUFFIX) || name.endsWith(END_SUFFIX);
  }

  private NavigableSet<String> selectSet(String name) {
    return isHistoryName(name) ? historyNames : otherNames;
  }
}
