package org.baton.core.service;

/**
 * A voter's part of its node's status.
 *
 * @param consumedSlot {@code executedSlot}, if its application has consumed all durable slots
 * @param executedSlot the last slot that its node has executed
 * @param retainedBytes the size of the blocks that its node holds
 * @param maxWindowBytes how much its node can hold of the messages beyond the pace
 */
public record VoterProgress(
    long consumedSlot,
    long consumedIndex,
    long snapshotDelayNanos,
    long executedSlot,
    long retainedBytes,
    long maxWindowBytes,
    boolean hasLostGap,
    boolean isAwaitingHistory) {}
