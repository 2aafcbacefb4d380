/** Which nodes and members are running and reachable, from round trips. */
@NullMarked
package org.baton.core.node.liveness;

import org.jspecify.annotations.NullMarked;
