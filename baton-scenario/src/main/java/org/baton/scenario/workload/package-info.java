/** Generates the seeded, open-loop load of a scenario: send times and payloads. */
@NullMarked
package org.baton.scenario.workload;

import org.jspecify.annotations.NullMarked;
