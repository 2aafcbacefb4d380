/** What the core needs from its environment: threads, time and a network. */
@NullMarked
package org.baton.core.platform;

import org.jspecify.annotations.NullMarked;
