/** Feeds an order module, copies its output into the log, and enforces the ordering deadline. */
@NullMarked
package org.baton.core.node.order;

import org.jspecify.annotations.NullMarked;
