/** How a new delegate continues a node's state and connections. */
@NullMarked
package org.baton.core.node.takeover;

import org.jspecify.annotations.NullMarked;
