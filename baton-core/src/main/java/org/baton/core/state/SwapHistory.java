package org.baton.core.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.spi.codec.Codec;

/**
 * The group's record of swap requests, which lets each request run at most once.
 *
 * <p>The history is bounded. A signed request that has left it still cannot run again, because its
 * expiry is not after {@code forgottenExpiryMillis}. No member's clock has a part in that. See
 * journal/swap-history.md.
 *
 * @param entries oldest first
 * @param forgottenExpiryMillis the latest expiry of any request that has left {@code entries}
 */
public record SwapHistory(List<Entry> entries, long forgottenExpiryMillis) {
  public static final SwapHistory EMPTY = new SwapHistory(List.of(), SwapProposal.UNSIGNED);

  static final int MAX_CHANGES = 512;
  static final int MAX_OTHER_ENTRIES = 128;

  /** For each of those two categories, because a joiner receives the history in one frame. */
  static final int MAX_CATEGORY_BYTES = 1 << 20;

  private static final Codec<Entry> ENTRY_CODEC = Codec.of(Entry.class);

  /** A record, with the parts of its request that the record omits. */
  public record Entry(SwapRecord swap, SwapRequest.Mode mode, long expiryMillis) {
    private boolean changedModules() {
      return swap.state() == SwapRecord.State.COMPLETED
          || swap.state() == SwapRecord.State.ROLLED_BACK;
    }

    private boolean isPending() {
      return swap.state() == SwapRecord.State.PREPARING;
    }
  }

  public List<SwapRecord> listRecords() {
    return entries.stream().map(Entry::swap).toList();
  }

  /**
   * Returns the record of {@code proposal} if it has started, or a rejection if it must not start.
   *
   * @param orderedIndex the index for a rejection
   */
  public Optional<SwapRecord> findRecord(SwapProposal proposal, long orderedIndex) {
    for (Entry entry : entries) {
      if (entry.swap.id().equals(proposal.id())) {
        return Optional.of(
            proposal.matchesRequest(entry.mode, entry.swap.modules())
                ? entry.swap
                : proposal.rejectReusedId(orderedIndex));
      }
    }
    if (proposal.expiryMillis() != SwapProposal.UNSIGNED
        && proposal.expiryMillis() <= forgottenExpiryMillis) {
      return Optional.of(
          proposal.createRejection(
              orderedIndex,
              "the request is older than the swap history, so it may already have run"));
    }
    return Optional.empty();
  }

  /** Appends {@code added}, which replaces the pending entry of its request. */
  SwapHistory addEntry(Entry added) {
    List<Entry> retained = new ArrayList<>(entries);
    retained.removeIf(entry -> entry.isPending() && entry.swap.id().equals(added.swap.id()));
    List<Entry> sameCategory =
        retained.stream()
            .filter(entry -> entry.changedModules() == added.changedModules() && !entry.isPending())
            .collect(Collectors.toCollection(ArrayList::new));
    long expiryMillis = forgottenExpiryMillis;
    int maxCount = added.changedModules() ? MAX_CHANGES : MAX_OTHER_ENTRIES;
    while (sameCategory.size() >= maxCount || countBytes(sameCategory) > MAX_CATEGORY_BYTES) {
      // Not the oldest entry: an expiry from a clock that runs ahead would reject new requests.
      Entry forgotten =
          Collections.min(sameCategory, Comparator.comparingLong(Entry::expiryMillis));
      retained.remove(forgotten);
      sameCategory.remove(forgotten);
      expiryMillis = Math.max(expiryMillis, forgotten.expiryMillis);
    }
    retained.add(added);
    return new SwapHistory(List.copyOf(retained), expiryMillis);
  }

  private static int countBytes(List<Entry> entries) {
    return entries.stream().mapToInt(entry -> ENTRY_CODEC.encode(entry).length).sum();
  }
}
