/** A member's data directory on the file system. */
@NullMarked
package org.baton.runtime.disk;

import org.jspecify.annotations.NullMarked;
