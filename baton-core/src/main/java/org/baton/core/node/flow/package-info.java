/** Flow control: one window for the group, each sender's credit, and the limits on lag. */
@NullMarked
package org.baton.core.node.flow;

import org.jspecify.annotations.NullMarked;
