/** What the deterministic core needs from its host: a real machine or the simulator. */
@NullMarked
package org.baton.core.platform;

import org.jspecify.annotations.NullMarked;
