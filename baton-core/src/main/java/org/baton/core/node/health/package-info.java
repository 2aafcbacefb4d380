/** The statuses that nodes report to the coordinators, and their presentation to operators. */
@NullMarked
package org.baton.core.node.health;

import org.jspecify.annotations.NullMarked;
