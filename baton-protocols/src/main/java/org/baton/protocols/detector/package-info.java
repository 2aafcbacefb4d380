/** Failure detectors, in which each member monitors a few neighbors on a ring. */
@NullMarked
package org.baton.protocols.detector;

import org.jspecify.annotations.NullMarked;
