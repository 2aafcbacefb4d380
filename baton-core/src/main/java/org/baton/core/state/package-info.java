/** The replicated state of a group, and the deterministic rules by which commands change it. */
@NullMarked
package org.baton.core.state;

import org.jspecify.annotations.NullMarked;
