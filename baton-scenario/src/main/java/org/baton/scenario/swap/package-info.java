/** Turns the swap events of a scenario into signed requests, with generated module jars. */
@NullMarked
package org.baton.scenario.swap;

import org.jspecify.annotations.NullMarked;
