package org.baton.api;

import java.util.List;
import java.util.Map;

/**
 * A member's current knowledge of itself and the group. The lists are empty until it is admitted.
 *
 * @param view the last view, which the application may not have received yet
 * @param modules the modules that a restart would run; empty until a durable state is known
 * @param orderedIndex the index of the last message queued for the application
 * @param swaps the retained swap history, oldest first, with durable outcomes only
 * @param departures the retained departures that are durable, oldest first
 * @param counters cumulative counts by name, such as {@code blocks_repaired}
 */
public record MemberStatus(
    View view,
    Roles roles,
    List<ModuleSpec> modules,
    boolean hasMajority,
    long orderedIndex,
    List<SwapRecord> swaps,
    List<Departure> departures,
    ArchiveStatus archive,
    Map<String, Long> counters) {}
