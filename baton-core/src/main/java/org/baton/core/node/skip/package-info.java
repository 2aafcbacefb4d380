/** Bounds what a node retains for others, and lets a node that lags beyond that skip ahead. */
@NullMarked
package org.baton.core.node.skip;

import org.jspecify.annotations.NullMarked;
