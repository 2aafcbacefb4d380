package org.baton.core.latency;

/**
 * When a run passed each {@link Stage} on its sender's node, in the delegate's platform time.
 *
 * @param clockOffsetNanos see {@link MessageTracer#readClockOffsetNanos}
 */
public record RunTrace(
    long senderId,
    long firstSequence,
    long lastSequence,
    long sentNanos,
    long storedNanos,
    long proposedNanos,
    long executedNanos,
    long durableNanos,
    long clockOffsetNanos) {}
