/** The node side of a delegate, and what passes between a node and its members. */
@NullMarked
package org.baton.core.node;

import org.jspecify.annotations.NullMarked;
