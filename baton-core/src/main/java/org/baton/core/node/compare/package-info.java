/** Measures a candidate module beside the current one, in its trial and its probation. */
@NullMarked
package org.baton.core.node.compare;

import org.jspecify.annotations.NullMarked;
