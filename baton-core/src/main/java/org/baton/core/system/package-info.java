/** The fixed modules that provide time, randomness and messaging on top of the platform. */
@NullMarked
package org.baton.core.system;

import org.jspecify.annotations.NullMarked;
