package org.baton.core.service;

import java.util.List;

/**
 * The node for which a joiner applies.
 *
 * @param nodeId the node that the joiner has created or is reading, or 0
 * @param unusableNodeIds the nodes that it could not attach to, or that had no running delegate
 */
public record NodeChoice(long nodeId, List<Long> unusableNodeIds) {}
