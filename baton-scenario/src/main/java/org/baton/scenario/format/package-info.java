/** The model of a scenario file, and its reader. */
@NullMarked
package org.baton.scenario.format;

import org.jspecify.annotations.NullMarked;
