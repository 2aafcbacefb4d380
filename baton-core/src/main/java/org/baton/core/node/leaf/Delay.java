package org.baton.core.node.leaf;

/**
 * A node lacks blocks that a majority has held for longer than the relay timeout.
 *
 * @param causeId the node itself if it is late in most lanes; otherwise the node that it waits for
 */
public record Delay(long nodeId, long causeId) {}
