package org.baton.core.latency;

/** When a run passed each {@link Stage} on its sender's node, in platform time. */
public record RunTrace(
    long senderId,
    long firstSequence,
    long lastSequence,
    long sentNanos,
    long storedNanos,
    long proposedNanos,
    long executedNanos,
    long durableNanos) {}
