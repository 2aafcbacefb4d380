/** Places the members of a scenario on one machine or on several, and gives them one clock. */
@NullMarked
package org.baton.scenario.deployment;

import org.jspecify.annotations.NullMarked;
