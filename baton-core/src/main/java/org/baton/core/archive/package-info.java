/** Archives the sequence on a few members, and accepts a message once it is synced. */
@NullMarked
package org.baton.core.archive;

import org.jspecify.annotations.NullMarked;
