/** The stages of a message, and their histograms. */
@NullMarked
package org.baton.core.latency;

import org.jspecify.annotations.NullMarked;
