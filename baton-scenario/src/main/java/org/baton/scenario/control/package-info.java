/** The lines that the orchestrator and a member process exchange on standard input and output. */
@NullMarked
package org.baton.scenario.control;

import org.jspecify.annotations.NullMarked;
