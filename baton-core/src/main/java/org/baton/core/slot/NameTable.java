package org.baton.core.slot;

import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.baton.api.NamedSender;
import org.jspecify.annotations.Nullable;

/**
 * The group's names, with their owners and last numbers. A node decides with it which runs are
 * fenced. Members and replays derive the same table from executed slots. Not thread-safe.
 *
 * <p>It is no part of the {@code GroupState}, because each named run changes it. See
 * journal/decisions/named-senders.md.
 */
public final class NameTable {
  private static final class Entry {
    final NameOwner owner;
    long lastNumber;

    Entry(NameOwner owner, long lastNumber) {
      this.owner = owner;
      this.lastNumber = lastNumber;
    }
  }

  private final Map<String, Entry> entriesByName = new LinkedHashMap<>();
  private final LongObjectHashMap<Entry> entriesById = new LongObjectHashMap<>();
  private long lastId;

  /** Null if the owners have changed since the last {@link #saveOwners}. */
  private SenderNames.@Nullable Owners savedOwners;

  public void restore(SenderNames saved) {
    entriesByName.clear();
    entriesById.clear();
    List<NameOwner> owners = saved.owners().list();
    for (int index = 0; index < owners.size(); index++) {
      putOwner(owners.get(index), saved.lastNumbers().get(index));
    }
    lastId = saved.owners().lastId();
    savedOwners = saved.owners();
  }

  public SenderNames save() {
    return new SenderNames(saveOwners(), saveNumbers());
  }

  /** Returns the same object until a name is opened or retired. */
  public SenderNames.Owners saveOwners() {
    if (savedOwners == null) {
      List<NameOwner> owners = entriesByName.values().stream().map(it -> it.owner).toList();
      savedOwners = new SenderNames.Owners(lastId, owners);
    }
    return savedOwners;
  }

  public List<Long> saveNumbers() {
    if (entriesByName.isEmpty()) {
      return List.of();
    }
    List<Long> numbers = new ArrayList<>(entriesByName.size());
    entriesByName.values().forEach(entry -> numbers.add(entry.lastNumber));
    return numbers;
  }

  public Map<String, Long> collectNumbersByName() {
    Map<String, Long> numbers = new TreeMap<>();
    entriesByName.forEach((name, entry) -> numbers.put(name, entry.lastNumber));
    return numbers;
  }

  public @Nullable NameOwner findOwner(String name) {
    Entry entry = entriesByName.get(name);
    return entry == null ? null : entry.owner;
  }

  /** Returns 0 unless the ownership with {@code id} is current. */
  public long getLastNumber(long id) {
    Entry entry = entriesById.get(id);
    return entry == null ? 0 : entry.lastNumber;
  }

  public boolean isFull() {
    return entriesByName.size() >= NamedSender.MAX_NAME_COUNT;
  }

  /** Records a run of the ownership with {@code id}, or returns false if that is fenced. */
  public boolean tryAdvance(long id, long lastNumber) {
    Entry entry = entriesById.get(id);
    if (entry == null) {
      return false;
    }
    entry.lastNumber = lastNumber;
    return true;
  }

  /** Returns the new ownership, or null if the table has no room for the name. */
  public @Nullable NameOwner tryOpen(String name, long memberId, long requestId) {
    Entry previous = entriesByName.get(name);
    if (previous == null && isFull()) {
      return null;
    }
    long id = lastId + 1;
    long number = previous == null ? 0 : previous.lastNumber;
    long writerId = id;
    if (previous != null) {
      NameOwner fenced = previous.owner;
      writerId = number > fenced.openedNumber() ? fenced.id() : fenced.writerId();
    }
    var owner = new NameOwner(id, name, memberId, requestId, number, writerId);
    putOwner(owner, number);
    return owner;
  }

  /** Returns false if the ownership with {@code id} is fenced. */
  public boolean tryRetire(long id) {
    Entry entry = entriesById.remove(id);
    if (entry != null) {
      entriesByName.remove(entry.owner.name());
      savedOwners = null;
    }
    return entry != null;
  }

  /**
   * Repeats what a node has decided for {@code slot}, and tells whether an owner has changed. An
   * owner sends only once its opening is durable, so the runs can precede the events.
   */
  public boolean applySlot(ExecutedSlot slot) {
    if (!entriesByName.isEmpty()) {
      slot.advanceNames(this);
    }
    boolean hasChanged = false;
    for (SlotEvent event : slot.getEventsAfter()) {
      if (event instanceof SlotEvent.NameOpened(NameOwner owner)) {
        putOwner(owner, owner.openedNumber());
        hasChanged = true;
      } else if (event instanceof SlotEvent.NameRetired(long id)) {
        hasChanged |= tryRetire(id);
      }
    }
    return hasChanged;
  }

  private void putOwner(NameOwner owner, long lastNumber) {
    var entry = new Entry(owner, lastNumber);
    Entry previous = entriesByName.put(owner.name(), entry);
    if (previous != null) {
      entriesById.remove(previous.owner.id());
    }
    entriesById.put(owner.id(), entry);
    lastId = owner.id();
    savedOwners = null;
  }
}
