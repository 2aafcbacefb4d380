/** Evaluates the output directory of a scenario run, and writes its reports. */
@NullMarked
package org.baton.scenario.report;

import org.jspecify.annotations.NullMarked;
