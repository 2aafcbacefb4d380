/** Records what one member sends and observes through the public API, and reads it back. */
@NullMarked
package org.baton.checker.history;

import org.jspecify.annotations.NullMarked;
