/** The orchestrator: starts member processes, carries out a scenario's events, and drains. */
@NullMarked
package org.baton.scenario.run;

import org.jspecify.annotations.NullMarked;
