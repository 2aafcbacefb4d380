/** The {@code baton} command and its subcommands. */
@NullMarked
package org.baton.cli;

import org.jspecify.annotations.NullMarked;
