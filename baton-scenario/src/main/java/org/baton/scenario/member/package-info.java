/** The member process of a scenario: a test application on the public API alone. */
@NullMarked
package org.baton.scenario.member;

import org.jspecify.annotations.NullMarked;
