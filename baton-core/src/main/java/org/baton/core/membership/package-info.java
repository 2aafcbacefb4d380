/** Who belongs to the group: liveness, roles, eviction, and when to force a recovery. */
@NullMarked
package org.baton.core.membership;

import org.jspecify.annotations.NullMarked;
