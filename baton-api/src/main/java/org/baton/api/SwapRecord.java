package org.baton.api;

import java.util.List;

/**
 * One entry of the group's swap history, equal on every member.
 *
 * @param requester the operator who signed the request, or else the member that submitted it
 * @param index the index of the last message delivered before this state was reached
 * @param reason for an abort, rejection or automatic rollback: which member objected, and why
 * @param comparisons one for each kind of module that was measured
 */
public record SwapRecord(
    String id,
    String requester,
    List<ModuleSpec> modules,
    State state,
    long index,
    String reason,
    @SinceLevel(2) List<ModuleComparison> comparisons) {
  public enum State {
    /** The request is ordered. Members are loading the modules and running their trial. */
    PREPARING,
    /** The modules are active. */
    COMPLETED,
    /** A dry run passed on every node, except a minority that was too slow. Nothing changed. */
    VALIDATED,
    /** A member refused, a module was too slow, or the swap timed out. Nothing changed. */
    ABORTED,
    /** The request was not started, for example because another swap was in progress. */
    REJECTED,
    /** A module failed or became too slow, and the group installed {@code modules} by itself. */
    ROLLED_BACK
  }

  public SwapRecord {
    modules = List.copyOf(modules);
    comparisons = List.copyOf(comparisons);
  }

  public SwapRecord(
      String id,
      String requester,
      List<ModuleSpec> modules,
      State state,
      long index,
      String reason) {
    this(id, requester, modules, state, index, reason, List.of());
  }
}
