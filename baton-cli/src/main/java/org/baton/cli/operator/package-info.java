/** The commands that run members and administer a running group. */
@NullMarked
package org.baton.cli.operator;

import org.jspecify.annotations.NullMarked;
