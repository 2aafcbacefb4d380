/** Loads module jars, and signs and verifies the operator's authorization of a swap. */
@NullMarked
package org.baton.runtime.loader;

import org.jspecify.annotations.NullMarked;
