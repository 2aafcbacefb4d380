package org.baton.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.baton.api.ModuleComparison;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.platform.Release;
import org.baton.spi.codec.Codec;

/**
 * The group's record of swap requests, which lets each request run at most once.
 *
 * <p>The history is bounded. A signed request that has left it still cannot run again, because its
 * expiry is in {@code forgottenExpiries}. No member's clock has a part in that. An unsigned request
 * has no expiry, and leaves a digest of its id. See journal/decisions/swap-history.md.
 *
 * @param entries oldest first
 * @param forgottenExpiryMillis every expiry up to this one counts as forgotten, in state that an
 *     earlier release stored
 * @param forgottenIdDigests one for each unsigned swap or rollback that has left {@code entries}
 */
public record SwapHistory(
    List<Entry> entries,
    long forgottenExpiryMillis,
    List<Long> forgottenIdDigests,
    ForgottenExpiries forgottenExpiries) {
  public static final SwapHistory EMPTY =
      new SwapHistory(List.of(), SwapProposal.UNSIGNED, List.of());

  static final int MAX_CHANGES = 512;
  static final int MAX_OTHER_ENTRIES = 128;

  /** For each of those two categories, because a joiner receives the history in one frame. */
  static final int MAX_CATEGORY_BYTES = 1 << 20;

  /** For the same reason. The group then rejects unsigned requests, and needs no more digests. */
  static final int MAX_ID_DIGESTS = 1 << 16;

  private static final Codec<Entry> ENTRY_CODEC = Codec.of(Entry.class);

  /** A record, with the parts of its request that the record omits. */
  public record Entry(SwapRecord swap, SwapRequest.Mode mode, long expiryMillis) {
    private boolean changedModules() {
      return swap.state() == SwapRecord.State.COMPLETED
          || swap.state() == SwapRecord.State.ROLLED_BACK;
    }

    private boolean isSigned() {
      return expiryMillis != SwapProposal.UNSIGNED;
    }

    /** A dry run changes nothing, and an automatic rollback has no request. */
    private boolean needsIdDigest() {
      return !isSigned()
          && mode != SwapRequest.Mode.DRY_RUN
          && swap.state() != SwapRecord.State.ROLLED_BACK;
    }

    private boolean isPending() {
      return swap.state() == SwapRecord.State.PREPARING;
    }
  }

  public SwapHistory(
      List<Entry> entries, long forgottenExpiryMillis, List<Long> forgottenIdDigests) {
    this(entries, forgottenExpiryMillis, forgottenIdDigests, ForgottenExpiries.EMPTY);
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
    boolean isSigned = proposal.expiryMillis() != SwapProposal.UNSIGNED;
    if (!isSigned && forgottenIdDigests.size() >= MAX_ID_DIGESTS) {
      return Optional.of(
          proposal.createRejection(
              orderedIndex,
              "the group has had over %d unsigned requests, and cannot recognize more; restart it with security"
                  .formatted(MAX_ID_DIGESTS)));
    }
    if ((isSigned && proposal.expiryMillis() <= forgottenExpiryMillis)
        || forgottenExpiries.containsExpiry(proposal.expiryMillis())
        || forgottenIdDigests.contains(computeIdDigest(proposal.id()))) {
      return Optional.of(
          proposal.createRejection(
              orderedIndex,
              "the request is older than the swap history, so it may already have run"));
    }
    return Optional.empty();
  }

  /**
   * Returns the latency that the swap with {@code trial} has declared, or a later completed swap of
   * its kind. The last declaration counts.
   */
  public long getDeclaredLatencyMicros(ModuleComparison trial) {
    return listRecords().reversed().stream()
        .filter(swap -> swap.state() == SwapRecord.State.COMPLETED)
        .flatMap(swap -> swap.comparisons().stream())
        .takeWhile(comparison -> !comparison.equals(trial))
        .filter(it -> it.kind() == trial.kind() && it.declaredLatencyMicros() > 0)
        .findFirst()
        .orElse(trial)
        .declaredLatencyMicros();
  }

  /** Appends {@code added}, which replaces the pending entry of its request. */
  SwapHistory addEntry(Entry added) {
    List<Entry> retained = new ArrayList<>(entries);
    retained.removeIf(entry -> entry.isPending() && entry.swap.id().equals(added.swap.id()));
    List<Entry> sameCategory =
        retained.stream()
            .filter(entry -> entry.changedModules() == added.changedModules() && !entry.isPending())
            .collect(Collectors.toCollection(ArrayList::new));
    ForgottenExpiries expiries = forgottenExpiries;
    List<Long> idDigests = new ArrayList<>(forgottenIdDigests);
    int maxCount = added.changedModules() ? MAX_CHANGES : MAX_OTHER_ENTRIES;
    while (sameCategory.size() >= maxCount || countBytes(sameCategory) > MAX_CATEGORY_BYTES) {
      Entry forgotten = sameCategory.removeFirst();
      retained.remove(forgotten);

      if (forgotten.isSigned()) {
        expiries = expiries.addExpiry(forgotten.expiryMillis);
      }
      if (forgotten.needsIdDigest() && idDigests.size() < MAX_ID_DIGESTS) {
        idDigests.add(computeIdDigest(forgotten.swap.id()));
      }
    }
    retained.add(added);
    return new SwapHistory(
        List.copyOf(retained), forgottenExpiryMillis, List.copyOf(idDigests), expiries);
  }

  private static long computeIdDigest(String id) {
    return UUID.nameUUIDFromBytes(id.getBytes(UTF_8)).getLeastSignificantBits();
  }

  /** The result decides what is retained, so it must not change with a later level's fields. */
  private static int countBytes(List<Entry> entries) {
    return entries.stream()
        .mapToInt(entry -> ENTRY_CODEC.encodeAtLevel(entry, Release.FIRST_LEVEL).length)
        .sum();
  }
}
